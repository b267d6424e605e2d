package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Deadline;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Times what the leader owes the log: records and escalated bundles. This node offers each item to the leader itself before its timer runs, so
 * nobody can frame a leader by hiding an item from it. A timer ends when the item is no longer open.
 */
public final class InclusionTimers {
    /** Something that the log should take. */
    interface Claim {
        /** Returns whether the block after {@code state} could still take it. */
        boolean isOpen(LedgerState state);

        void offerToLeader();

        default boolean isRecord() {
            return true;
        }

        /** Returns whether fair queueing explains its wait. */
        default boolean isWaitingForShare(long ageMillis) {
            return false;
        }

        /** Returns the payload bytes that an honest leader may log first. */
        default long getPrecedingBytes() {
            return 0;
        }
    }

    /** All times are on the health clock. */
    private static final class Timer {
        final Claim claim;
        final long startedMillis;

        /** From 0 to 1. Peers offer one after another, and the first that succeeds spares the leader the rest. */
        final double offerRank;

        /** When the current leader was last sent the item. */
        long offeredMillis = Context.NEVER;

        /** The time since the first such offer. It runs backwards while the shard is draining or the item waits for its share. */
        long waitedMillis;

        /** The most since it started. Blocks that have just been committed must not expire the wait that they caused. */
        long precedingBytes;

        Timer(Claim claim, long startedMillis, double offerRank) {
            this.claim = claim;
            this.startedMillis = startedMillis;
            this.offerRank = offerRank;
        }
    }

    /** A leader may be able to make the shard seem draining, so that holds an item's timer only for this long. */
    private static final long MAX_DRAINING_MILLIS = 5000;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final LoadMeter loadMeter;
    private final List<Timer> timers = new ArrayList<>();
    private long termStartMillis;
    private long tickMillis;
    private long escalatedMillis = Context.NEVER;
    private boolean hasExpiredTimer;
    private long offeredTerm;
    private long overdueMillis;

    public InclusionTimers(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            Timeouts timeouts,
            LoadMeter loadMeter) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.health = health;
        this.timeouts = timeouts;
        this.loadMeter = loadMeter;
    }

    void start(Claim claim) {
        timers.add(new Timer(claim, health.getMillis(), context.random.nextDouble()));
        if (!claim.isRecord()) {
            escalatedMillis = health.getMillis();
            if (votes.getLeader() == context.self) {
                offer(timers.getLast());
            }
        }
    }

    void cancel(Claim claim) {
        timers.removeIf(timer -> timer.claim.equals(claim));
    }

    /** Returns whether any home node has escalated a bundle within two turnarounds. */
    public boolean hasRecentEscalation() {
        return health.getMillis() - escalatedMillis < 2 * timeouts.getTurnaroundMillis(0);
    }

    public boolean hasExpiredTimer() {
        return hasExpiredTimer;
    }

    /** Returns whether this node lacks a certified block. It then cannot know what the log holds, and no timer expires. */
    public boolean isBehind() {
        return tree.getBlocks().stream().anyMatch(block -> block.findCheckpointSignatures() != null);
    }

    public void onTermChange() {
        hasExpiredTimer = false;
        overdueMillis = 0;
        termStartMillis = health.getMillis();
        for (Timer timer : timers) {
            timer.offeredMillis = Context.NEVER;
            timer.waitedMillis = 0;
        }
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
        hasExpiredTimer = false;
    }

    /**
     * Returns how long the current leader has had an overdue item from this node. A term in which members have to
     * escalate counts too, up to a turnaround, or else leaders could take turns in resigning before each deadline.
     */
    public long getOverdueMillis() {

        return Math.max(
                overdueMillis,
                hasRecentEscalation()
                        ? Math.min(health.getMillis() - termStartMillis, timeouts.getTurnaroundMillis(0))
                        : 0);
    }

    public void tick() {
        long now = health.getMillis();
        long elapsedMillis = now - tickMillis;
        tickMillis = now;
        hasExpiredTimer = false;
        overdueMillis = 0;
        if (votes.getLeader() < 0 || timers.isEmpty()) {
            return;
        }
        LedgerState tip = tree.getTipState(votes.getTerm());
        LedgerState prepared = tree.getPreparedState(votes.getTerm());
        boolean isCurrent = !isBehind();
        long inFlightBytes = timeouts.getInFlightBytes();
        List<Timer> dueTimers = new ArrayList<>();
        for (Timer timer : timers) {
            timer.precedingBytes =
                    Math.max(timer.precedingBytes, Math.max(inFlightBytes, timer.claim.getPrecedingBytes()));
            long ageMillis = now - timer.startedMillis;
            boolean isHeld = (loadMeter.getLoad().isDraining() && ageMillis < MAX_DRAINING_MILLIS)
                    || timer.claim.isWaitingForShare(ageMillis);
            if (timer.offeredMillis != Context.NEVER) {
                timer.waitedMillis = Math.max(0, timer.waitedMillis + (isHeld ? -elapsedMillis : elapsedMillis));
            }
            if (isOfferDue(timer, isHeld) && timer.claim.isOpen(tip)) {
                dueTimers.add(timer);
            }
            if (isCurrent && !isHeld && timer.waitedMillis > 0 && timer.claim.isOpen(prepared)) {
                checkDeadline(timer);
            }
        }
        // One offer per follower and tick bounds what the leader receives when it lacks many items.
        dueTimers.stream()
                .sorted(Comparator.comparingLong(timer -> timer.offeredMillis))
                .limit(votes.getLeader() == context.self ? dueTimers.size() : 1)
                .forEach(this::offer);
    }

    /** An item has one turnaround in which the peers offer it to the leader, and one for the last offer. After a failed term, an escalation has only the latter. */
    private void checkDeadline(Timer timer) {
        if (health.getMillis() - timer.startedMillis >= 2 * timeouts.getTurnaroundMillis(timer.precedingBytes)
                || (timeouts.getRun().termCount() > 0 && !timer.claim.isRecord())) {
            overdueMillis = Math.max(overdueMillis, timer.waitedMillis);
            hasExpiredTimer |= timer.waitedMillis >= timeouts.getMillis(Deadline.INCLUSION, timer.precedingBytes);
        }
        // Under strict timeouts, the election and the item share one slack. The leader always keeps the message delays
        // that follow the offer.
        hasExpiredTimer |= timeouts.areTimeoutsStrict()
                && (timer.startedMillis <= termStartMillis || !timer.claim.isRecord())
                && timer.waitedMillis >= timeouts.getDelayMillis(Deadline.INCLUSION, timer.precedingBytes)
                && health.getMillis() - Math.max(termStartMillis, timer.startedMillis)
                        >= timeouts.getMillis(Deadline.INHERITED_INCLUSION, timer.precedingBytes);
    }

    /** The leader usually has the item too. The cube root leaves few early offers, which are enough if it does not. */
    private boolean isOfferDue(Timer timer, boolean isHeld) {
        long now = health.getMillis();
        long intervalMillis = timeouts.getTurnaroundMillis(timer.precedingBytes) / 2;
        double rank = StrictMath.cbrt(timer.offerRank);
        // A leader may batch records, such as anchors.
        long startMillis = timer.startedMillis + (timer.claim.isRecord() ? intervalMillis : 0);
        long firstOfferMillis = Math.max(
                startMillis + (long) (rank * timeouts.getMillis(Deadline.INCLUSION, timer.precedingBytes) / 2),
                termStartMillis + (long) (rank * timeouts.getMillis(Deadline.ELECTION, 0) / 2));
        return now - timer.offeredMillis >= intervalMillis
                && (votes.getLeader() == context.self || (!isHeld && now >= firstOfferMillis));
    }

    private void offer(Timer timer) {
        timer.offeredMillis = health.getMillis();
        timer.claim.offerToLeader();
    }
}
