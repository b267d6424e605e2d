package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Deadline;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Times what the leader owes the log. This node offers each item to the leader itself before it complains, so nobody
 * can frame a leader by hiding an item from it. A timer runs backwards while overload excuses the leader, so a leader
 * that works in bursts must do so most of the time. It ends when the item is no longer open.
 */
public final class InclusionTimers {

    /** Something that the log should take. */
    interface Claim {
        /** Returns whether the block after {@code state} could still take it. */
        boolean isOpen(LedgerState state);

        /**
         * Sends the leader what {@code tip} lacks, except for parts that were sent after {@code sentBeforeMillis}. Stops
         * once {@code byteLimit} is reached, and returns the bytes sent.
         */
        long offerToLeader(LedgerState tip, long sentBeforeMillis, long byteLimit);

        /** Returns whether any honest leader has all that {@code state} lacks of it, without an offer. */
        default boolean isDelivered(LedgerState state) {
            return false;
        }

        /** Returns the node that escalated it, or -1 for a record. */
        default int getSender() {
            return -1;
        }

        /** Returns the payload bytes that an honest leader may log first. */
        default long getPrecedingBytes() {
            return 0;
        }

        /** Returns whether the leader works off a backlog, which earns it the slack that failed terms have used up. */
        default boolean isWindowLimited() {
            return false;
        }

        /** Returns whether overload explains the delay. */
        default boolean isExcused(long ageMillis) {
            return false;
        }
    }

    private static final class Timer {
        final Claim claim;
        final long startedMillis;

        /** From 0 to 1. Peers offer one after another, and the first that succeeds spares the leader the rest. */
        final double offerRank;

        /** When the current leader was last sent the last part of the item. */
        long offeredMillis = Context.NEVER;

        /** The time without an excuse since the first such offer, less the time with one. */
        long waitedMillis;

        /** The most since it started. Blocks that have just been committed must not expire the wait that they caused. */
        long inFlightBytes;

        Timer(Claim claim, long startedMillis, double offerRank) {
            this.claim = claim;
            this.startedMillis = startedMillis;
            this.offerRank = offerRank;
        }
    }

    private final Context context;
    private final NetworkEstimator estimator;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final List<Timer> timers = new ArrayList<>();

    /** By {@link Claim#getSender} + 1: when an item was last offered. */
    private final long[] offeredMillisBySender;

    /** Likewise: when the oldest item that the current leader inherited was escalated. */
    private final long[] inheritedMillisBySender;

    private long spreadStartMillis;
    private long tickMillis;
    private long escalatedMillis = Context.NEVER;
    private boolean expired;
    private boolean isDraining;
    private long saturatedMillis = Context.NEVER;
    private long offeredTerm;
    private long overdueMillis;

    /** How long escalations have exceeded the sustained turnaround in this term, less half of the other time. */
    private long lateMillis;

    public InclusionTimers(
            Context context,
            NetworkEstimator estimator,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            Timeouts timeouts) {
        this.context = context;
        this.estimator = estimator;
        this.tree = tree;
        this.votes = votes;
        this.health = health;
        this.timeouts = timeouts;
        this.offeredMillisBySender = new long[Limits.MAX_MEMBER_COUNT + 1];
        this.inheritedMillisBySender = new long[offeredMillisBySender.length];
    }

    void start(Claim claim) {
        timers.add(new Timer(claim, health.getMillis(), context.random.nextDouble()));
        if (claim.getSender() >= 0) {
            escalatedMillis = claim.isExcused(0) ? escalatedMillis : health.getMillis();
            if (votes.getLeader() == context.self) {
                offer(timers.getLast(), tree.getTipState(votes.getTerm()), Long.MAX_VALUE);
            }
        }
    }

    public boolean hasExpiredTimer() {
        return expired;
    }

    /** Returns whether this node lacks a certified block. It then cannot know what the log holds, and no timer expires. */
    public boolean isBehind() {
        return tree.getBlocks().stream().anyMatch(block -> block.findCheckpointSignatures() != null);
    }

    public void onTermChange() {
        expired = false;
        overdueMillis = 0;
        lateMillis = 0;
        spreadStartMillis = health.getMillis();
        Arrays.fill(inheritedMillisBySender, spreadStartMillis);
        timers.reversed().forEach(timer -> {
            inheritedMillisBySender[timer.claim.getSender() + 1] = timer.startedMillis;
            timer.offeredMillis = Context.NEVER;
            timer.waitedMillis = 0;
        });
    }

    /** A new leader queues the open items at once, so that its second block can carry them. Under strict timeouts a follower offers at once too. */
    public void advance() {
        if (offeredTerm != votes.getTerm()
                && (votes.getLeader() == context.self || (votes.getLeader() >= 0 && timeouts.areTimeoutsStrict()))) {
            offeredTerm = votes.getTerm();
            tick();
        }
    }

    public void onCheckpoint() {
        timers.removeIf(timer -> !timer.claim.isOpen(tree.getRoot()));
        expired = false;
    }

    /**
     * Returns how long the current leader has had an overdue item from this node. A term in which members have to
     * escalate counts too, up to a turnaround, or else leaders could take turns in resigning before each deadline.
     */
    public long getOverdueMillis() {
        long turnaroundMillis = timeouts.getTurnaroundMillis(0);
        long escalatingMillis = health.getMillis() - escalatedMillis < 2 * turnaroundMillis
                ? Math.min(health.getMillis() - spreadStartMillis, turnaroundMillis)
                : 0;
        return Math.max(overdueMillis + lateMillis, escalatingMillis);
    }

    public void tick() {
        long now = health.getMillis();
        long elapsedMillis = now - tickMillis;
        tickMillis = now;
        expired = false;
        overdueMillis = 0;
        updateDraining();
        long previousLateMillis = lateMillis;
        lateMillis = Math.max(0, lateMillis - elapsedMillis / 2);
        if (votes.getLeader() < 0 || timers.isEmpty()) {
            return;
        }
        LedgerState tip = tree.getTipState(votes.getTerm());
        LedgerState prepared = tree.getPreparedState(votes.getTerm());
        boolean isCurrent = !isBehind();
        long inFlightBytes = timeouts.getInFlightBytes();
        List<Timer> dueTimers = new ArrayList<>();
        for (Timer timer : timers) {
            timer.inFlightBytes = Math.max(timer.inFlightBytes, inFlightBytes);
            long precedingBytes = Math.max(timer.inFlightBytes, timer.claim.getPrecedingBytes());
            long turnaroundMillis = timeouts.getTurnaroundMillis(precedingBytes);
            // A leader may batch records, such as anchors.
            boolean isRecord = timer.claim.getSender() < 0;
            long startMillis = timer.startedMillis + (isRecord ? turnaroundMillis / 2 : 0);
            boolean isExcused = timer.claim.isExcused(now - timer.startedMillis)
                    || (isDraining && now - timer.startedMillis < Timeouts.STABLE_MILLIS);
            boolean isDelivered = timer.claim.isDelivered(prepared);
            if (now >= getClockStartMillis(timer) && (isDelivered || timer.offeredMillis != Context.NEVER)) {
                timer.waitedMillis = Math.max(0, timer.waitedMillis + (isExcused ? -elapsedMillis : elapsedMillis));
            }
            if ((votes.getLeader() == context.self
                            || (!isExcused && now >= getOfferMillis(timer, startMillis, turnaroundMillis)))
                    && now - timer.offeredMillis >= turnaroundMillis / 2
                    && timer.claim.isOpen(tip)) {
                dueTimers.add(timer);
            }
            if (!isCurrent || isExcused || timer.waitedMillis == 0 || !timer.claim.isOpen(prepared)) {
                continue;
            }
            // Unless it is delivered: one turnaround in which the peers offer the item to the leader, and one for the
            // last offer.
            if (now - timer.startedMillis
                    >= (isDelivered ? timeouts.getSustainedTurnaroundMillis(precedingBytes) : 2 * turnaroundMillis)) {
                overdueMillis = Math.max(overdueMillis, timer.waitedMillis);
                expired |= timer.waitedMillis
                        >= (timer.claim.isWindowLimited()
                                ? turnaroundMillis
                                : timeouts.getMillis(Deadline.INCLUSION, precedingBytes));
            }
            expired |= hasMissedStrictDeadline(timer, precedingBytes);
            if (!isRecord && timer.waitedMillis >= timeouts.getSustainedTurnaroundMillis(precedingBytes)) {
                // Half of the limit is for offers that were lost.
                lateMillis = previousLateMillis + (isDelivered ? 2 : 1) * elapsedMillis;
                expired |= lateMillis >= 2 * turnaroundMillis;
            }
        }
        if (votes.getLeader() == context.self) {
            dueTimers.forEach(timer -> offer(timer, tip, Long.MAX_VALUE));
        } else {
            // One offer per tick bounds what the leader receives when it lacks many items. Senders take turns.
            dueTimers.stream()
                    .min(Comparator.<Timer>comparingLong(timer -> offeredMillisBySender[timer.claim.getSender() + 1])
                            .thenComparingLong(timer -> timer.offeredMillis))
                    .ifPresent(timer -> offer(
                            timer,
                            tip,
                            Math.min(DeliveryWindow.MIN_BYTES, estimator.getQuorumRate() * Context.TICK_MILLIS / 4)));
        }
    }

    /**
     * Returns whether the quorum's saturated links hold up the blocks in flight, as they do for seconds after they have
     * narrowed or the quorum has moved to slower nodes. The transfer time does not show that until the pacing rates have followed.
     */
    public boolean isDraining() {
        return isDraining;
    }

    private void updateDraining() {
        long now = context.getTimeMillis();
        if (estimator.countPeers(Heartbeat::isSaturated)
                > context.getCommittee().getFaultLimit()) {
            saturatedMillis = now;
        }
        long blockAgeMillis = now - tree.getOldestProposalMillis(votes.getTerm(), now);
        isDraining = health.isQuorumSettling()
                || (now - saturatedMillis < Timeouts.STABLE_MILLIS
                        && blockAgeMillis > timeouts.getSustainedTurnaroundMillis(0));
    }

    /** The election and an inherited item share one slack. The leader always keeps the message delays that follow the offer. */
    private boolean hasMissedStrictDeadline(Timer timer, long precedingBytes) {
        return timeouts.areTimeoutsStrict()
                && timer.startedMillis <= spreadStartMillis
                && !timer.claim.isWindowLimited()
                && timer.waitedMillis >= timeouts.getDelayMillis(Deadline.INCLUSION, precedingBytes)
                && health.getMillis() - getClockStartMillis(timer)
                        >= timeouts.getMillis(Deadline.INHERITED_INCLUSION, precedingBytes);
    }

    /** A leader must work off an inherited backlog twice as fast as it was escalated, which lets its windows open. */
    private long getClockStartMillis(Timer timer) {
        long precedingMillis = timer.startedMillis - inheritedMillisBySender[timer.claim.getSender() + 1];
        return timer.claim.getSender() < 0
                ? spreadStartMillis
                : spreadStartMillis + Math.min(precedingMillis / 2, timeouts.getTurnaroundMillis(0));
    }

    private void offer(Timer timer, LedgerState tip, long byteLimit) {
        long resendMillis = timeouts.getTurnaroundMillis(timer.claim.getPrecedingBytes()) / 2;
        offeredMillisBySender[timer.claim.getSender() + 1] = context.getTimeMillis();
        long sentBeforeMillis =
                timer.offeredMillis == Context.NEVER ? Context.NEVER : context.getTimeMillis() - resendMillis;
        if (timer.claim.offerToLeader(tip, sentBeforeMillis, byteLimit) < byteLimit) {
            timer.offeredMillis = health.getMillis();
        }
    }

    /** The leader usually has the item too. The cube root leaves few early offers, which are enough if it does not. */
    private long getOfferMillis(Timer timer, long startMillis, long turnaroundMillis) {
        double rank = StrictMath.cbrt(timer.offerRank);
        return Math.max(
                startMillis + (long) (rank * turnaroundMillis / 2),
                spreadStartMillis + (long) (rank * timeouts.getMillis(Deadline.ELECTION, 0) / 2));
    }
}
