package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.pacemaker.Deadline;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Times what the leader owes the log. This node offers each item to the leader itself before it complains, so nobody
 * can frame a leader by hiding an item from it. Nothing resets a timer; it ends when the item is no longer open.
 */
public final class InclusionTimers {

    /** In turnaround times: one in which the peers offer the item to the leader, and one for the last offer. */
    private static final int TURNAROUND_COUNT = 2;

    /** Something that the log should take. */
    public interface Claim {
        /** Returns whether the block after {@code state} could still take it. */
        boolean isOpen(LedgerState state);

        void offerToLeader();

        /** Returns the payload bytes that an honest leader may log first. */
        default long getPrecedingBytes() {
            return 0;
        }

        /** Returns whether an offer is so small that all peers make it at once. */
        default boolean isOfferedByDigest() {
            return false;
        }

        /** Returns whether overload explains the delay. */
        default boolean isExcused() {
            return false;
        }
    }

    private static final class Timer {
        final Claim claim;
        final long startedMillis;

        /** From 0 to 1. Peers offer one after another, and the first that succeeds spares the leader the rest. */
        final double offerRank;

        long firstOfferMillis = Long.MAX_VALUE;
        long lastOfferMillis = Context.NEVER;

        Timer(Claim claim, long startedMillis, double offerRank) {
            this.claim = claim;
            this.startedMillis = startedMillis;
            this.offerRank = offerRank;
        }
    }

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final Timeouts timeouts;
    private final List<Timer> timers = new ArrayList<>();
    private long spreadStartMillis;
    private boolean expired;
    private long ledTerm;
    private long overdueMillis;

    public InclusionTimers(Context context, BlockTree tree, VoteJournal votes, HealthClock health, Timeouts timeouts) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.health = health;
        this.timeouts = timeouts;
    }

    public void start(Claim claim) {
        timers.add(new Timer(claim, health.getMillis(), context.random.nextDouble()));
    }

    public boolean hasExpiredTimer() {
        return expired;
    }

    public void onTermChange() {
        expired = false;
        overdueMillis = 0;
        spreadStartMillis = health.getMillis();
        timers.forEach(timer -> {
            timer.firstOfferMillis = Long.MAX_VALUE;
            timer.lastOfferMillis = Context.NEVER;
        });
    }

    /** A new leader queues the open items at once, so that its second block can carry them. */
    public void advance() {
        if (votes.getLeader() == context.self && ledTerm != votes.getTerm()) {
            ledTerm = votes.getTerm();
            tick();
        }
    }

    public void onCheckpoint() {
        timers.removeIf(timer -> !timer.claim.isOpen(tree.getRoot()));
        expired = false;
    }

    /** Returns how long the current leader has had an overdue item from this node. */
    public long getOverdueMillis() {
        return overdueMillis;
    }

    public void tick() {
        long now = health.getMillis();
        expired = false;
        overdueMillis = 0;
        if (votes.getLeader() < 0 || timers.isEmpty()) {
            return;
        }
        LedgerState tip = tree.getTipState(votes.getTerm());
        LedgerState prepared = tree.getPreparedState(votes.getTerm());
        // A node that is behind cannot know what the log holds.
        boolean isCurrent = tree.getBlocks().stream().noneMatch(block -> block.findCheckpointSignatures() != null);
        long inFlightBytes = tree.sumPayloadBytes(PendingBlock::isProposed);
        // One offer per tick bounds what the leader receives when it lacks many items.
        boolean hasOffered = false;
        for (Timer timer : timers) {
            long precedingBytes = Math.max(inFlightBytes, timer.claim.getPrecedingBytes());
            long turnaroundMillis = timeouts.getTurnaroundMillis(precedingBytes);
            long graceMillis = timeouts.getMillis(Deadline.INCLUSION, precedingBytes);
            if ((votes.getLeader() == context.self
                            || timer.claim.isOfferedByDigest()
                            || (!hasOffered
                                    && now >= getOfferMillis(timer, turnaroundMillis)
                                    && !timer.claim.isExcused()))
                    && now - timer.lastOfferMillis >= turnaroundMillis
                    && timer.claim.isOpen(tip)) {
                timer.firstOfferMillis = Math.min(timer.firstOfferMillis, now);
                timer.lastOfferMillis = now;
                timer.claim.offerToLeader();
                hasOffered = true;
            }
            if (isCurrent
                    && (timer.claim.isOfferedByDigest()
                            || now - timer.startedMillis >= TURNAROUND_COUNT * turnaroundMillis)
                    && timer.claim.isOpen(prepared)
                    && !timer.claim.isExcused()) {
                overdueMillis = Math.max(overdueMillis, now - timer.firstOfferMillis);
                expired |= now - timer.firstOfferMillis >= graceMillis;
            }
        }
    }

    /** The leader usually has the item too. The cube root leaves few early offers, which are enough if it does not. */
    private long getOfferMillis(Timer timer, long turnaroundMillis) {
        double rank = StrictMath.cbrt(timer.offerRank);
        return Math.max(
                timer.startedMillis + (long) ((1 + rank) * turnaroundMillis / 2),
                spreadStartMillis + (long) (rank * timeouts.getMillis(Deadline.ELECTION, 0) / 2));
    }
}
