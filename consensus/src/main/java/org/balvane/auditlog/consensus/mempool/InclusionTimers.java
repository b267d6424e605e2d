package org.balvane.auditlog.consensus.mempool;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.pacemaker.TimeoutScale;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Times what the leader owes the log. This node offers each item to the leader itself before it complains, so nobody
 * can frame a leader by hiding an item from it. Nothing resets a timer; it ends when the item is no longer open.
 */
public final class InclusionTimers {
    private static final long TIMEOUT_MILLIS = 3000;
    private static final long FIRST_OFFER_MILLIS = 400;
    private static final long OFFER_SPREAD_MILLIS = 1500;
    private static final long NEW_LEADER_OFFER_SPREAD_MILLIS = 300;
    private static final long OFFER_GRACE_MILLIS = 700;

    /** The offer, the block's chunks, their relay and the prepare votes. */
    private static final int OFFER_HOP_COUNT = 4;

    /** Something that the log should take. */
    interface Claim {
        /** Returns whether the block after {@code state} could still take it. */
        boolean isOpen(LedgerState state);

        void offerToLeader();

        /** Returns whether copies from all peers could fill the leader's link. */
        default boolean isLarge() {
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
    private final PipelineMetrics metrics;
    private final TimeoutScale scale;
    private final List<Timer> timers = new ArrayList<>();
    private long spreadStartMillis;
    private boolean expired;

    public InclusionTimers(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            PipelineMetrics metrics,
            TimeoutScale scale) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.health = health;
        this.metrics = metrics;
        this.scale = scale;
    }

    public void start(Claim claim) {
        timers.add(new Timer(claim, health.getMillis(), context.random.nextDouble()));
    }

    public boolean hasExpiredTimer() {
        return expired;
    }

    public void onTermChange() {
        expired = false;
        spreadStartMillis = health.getMillis();
        timers.forEach(timer -> {
            timer.firstOfferMillis = Long.MAX_VALUE;
            timer.lastOfferMillis = Context.NEVER;
        });
    }

    public void onCheckpoint() {
        timers.removeIf(timer -> !timer.claim.isOpen(tree.getRoot()));
        expired = false;
    }

    public void tick() {
        long now = health.getMillis();
        expired = false;
        if (votes.getLeader() < 0) {
            // The spread counts from the election, unless liars may be delaying that.
            spreadStartMillis = scale.isInStalledRun() ? spreadStartMillis : now;
            return;
        }
        LedgerState tip = tree.getTipState(votes.getTerm());
        LedgerState prepared = tree.getPreparedState(votes.getTerm());
        // A node that is behind cannot know what the log holds.
        boolean isCurrent = tree.getBlocks().stream().noneMatch(block -> block.findCheckpointSignatures() != null);
        long stretchMillis = metrics.getStretchMillis() + metrics.getBlockMillis();
        // One offer per tick bounds what the leader receives when it lacks many items.
        boolean hasOffered = false;
        for (Timer timer : timers) {
            if ((votes.getLeader() == context.self
                            || (!hasOffered && now >= getOfferMillis(timer, stretchMillis) && !timer.claim.isExcused()))
                    && now - timer.lastOfferMillis >= 2 * OFFER_GRACE_MILLIS
                    && timer.claim.isOpen(tip)) {
                timer.firstOfferMillis = Math.min(timer.firstOfferMillis, now);
                timer.lastOfferMillis = now;
                timer.claim.offerToLeader();
                hasOffered = true;
            }
            expired |= isCurrent
                    && now - timer.startedMillis >= TIMEOUT_MILLIS + stretchMillis
                    && now - timer.firstOfferMillis >= scale.limit(OFFER_GRACE_MILLIS + stretchMillis, OFFER_HOP_COUNT)
                    && timer.claim.isOpen(prepared)
                    && !timer.claim.isExcused();
        }
    }

    /** The leader usually has the item too, so a large one is offered only once a slow leader would have taken it. */
    private long getOfferMillis(Timer timer, long stretchMillis) {
        boolean isDelayed = timer.claim.isLarge() && !scale.isInStalledRun();
        // The cube root leaves few early offers, which are enough if the leader lacks the item.
        double rank = isDelayed ? StrictMath.cbrt(timer.offerRank) : timer.offerRank;
        return (isDelayed ? stretchMillis : 0)
                + Math.max(
                        timer.startedMillis
                                + (isDelayed ? 2 : 1) * FIRST_OFFER_MILLIS
                                + (long) (rank * OFFER_SPREAD_MILLIS),
                        spreadStartMillis + (long) (rank * scale.limit(NEW_LEADER_OFFER_SPREAD_MILLIS, 0)));
    }
}
