package org.balvane.auditlog.consensus.pacemaker;

import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;

/**
 * Adapts timeouts to whether the candidate can be faulty. They shrink during a run of stalled terms, so that f stalling
 * liars in a row cost about 10 s (journal/stalling-liars.md). They grow once f other members have failed: the candidate
 * then belongs to the only possible quorum, so that quorum is slow (journal/bare-quorum.md).
 */
public final class TimeoutScale {
    private static final int MIN_STALLED_TERM_COUNT = 2;

    /** Covers one retransmission and the signature checks of a term change. */
    private static final long SLACK_MILLIS = 160;

    /** A block's chunks, their relay, two rounds of votes and one repeated vote. */
    private static final int BLOCK_HOP_COUNT = 5;

    /** A longer term ends the run. */
    private static final long MAX_STALLED_TERM_MILLIS = 5000;

    /** A leader that has sent nothing for this long has crashed or is cut off, which says nothing about its successors. */
    private static final long LEADER_SILENCE_MILLIS = 800;

    /** More than a peer trails while it pulls a lost block. */
    private static final int MAX_PRESENT_LAG_BLOCKS = 32;

    /** A bare quorum is as slow as its slowest node under any leader, and an election needs that node too. */
    private static final int BARE_QUORUM_DOUBLING_COUNT = 2;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final HealthClock health;
    private final PipelineMetrics metrics;

    private long termStartMillis;
    private boolean hasTimedOut;
    private int stalledTermCount;

    /** The current term's leader or candidate; empty while that is unknown. */
    private MemberSet candidate = MemberSet.EMPTY;

    /** The candidates of the terms that have ended since the run began, with or without a timeout. */
    private MemberSet failedCandidates = MemberSet.EMPTY;

    /** The peers that are silent or still catching up. */
    private MemberSet absentPeers = MemberSet.EMPTY;

    /** The peers that have been absent since the run began. Liars could hide until their turn, to end the run early. */
    private MemberSet intermittentPeers = MemberSet.EMPTY;

    public TimeoutScale(Context context, Peers peers, BlockTree tree, HealthClock health, PipelineMetrics metrics) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.health = health;
        this.metrics = metrics;
    }

    public void tick() {
        long minHeight = tree.getRootHeight() - MAX_PRESENT_LAG_BLOCKS;
        absentPeers = context.others.subtract(
                peers.select(peer -> Math.max(peer.votedHeight, peer.committedHeight) >= minHeight)
                        .intersect(peers.getReachable()));
        intermittentPeers = intermittentPeers.union(absentPeers);
    }

    /** Notes the current term's leader or candidate, or -1 if it is unknown, and how many members have suspected the term. */
    void recordCandidate(int member, int suspicionCount) {
        candidate = member < 0 ? MemberSet.EMPTY : MemberSet.of(member);
        // A liar can hide from every node but this one. The suspicions of the others then show it.
        if (suspicionCount > context.getCommittee().getFaultLimit()) {
            intermittentPeers = intermittentPeers.union(candidate);
        }
    }

    /** Notes that this node suspects the current term because a timeout expired. */
    void recordTimeout() {
        hasTimedOut = true;
    }

    public void onTermChange(TermChange change) {
        boolean isStalled = hasTimedOut && change.handover() == Handover.NONE;
        if (!isTermYoung()) {
            stalledTermCount = 0;
            isStalled &= change.previousLeader() >= 0
                    && peers.getHeard(LEADER_SILENCE_MILLIS).contains(change.previousLeader());
        }
        if (stalledTermCount == 0) {
            failedCandidates = MemberSet.EMPTY;
            intermittentPeers = absentPeers;
        }
        failedCandidates = failedCandidates.union(candidate);
        candidate = MemberSet.EMPTY;
        stalledTermCount += isStalled ? 1 : 0;
        termStartMillis = health.getMillis();
        hasTimedOut = false;
    }

    boolean isAfterStall() {
        return stalledTermCount > 0;
    }

    public boolean isInStalledRun() {
        return hasStalledTerms() && canCandidateBeFaulty();
    }

    /** Returns how often the timeouts double at least, because no faulty leader can explain a delay. */
    int getMinDoublingCount() {
        if (isFaultLimitReachedBy(absentPeers)) {
            return BARE_QUORUM_DOUBLING_COUNT;
        }
        return hasStalledTerms() && !canCandidateBeFaulty() ? 1 : 0;
    }

    /**
     * Returns {@code timeoutMillis}, or in a stalled run at most the time that {@code hopCount} message delays need. The
     * delay is measured on votes in which no leader has a part, so it follows a slow network or machine.
     */
    public long limit(long timeoutMillis, int hopCount) {
        return isInStalledRun() ? Math.min(timeoutMillis, getDeadlineMillis(hopCount)) : timeoutMillis;
    }

    /** Returns a stalled run's limit on the time between checkpoints. Saving one bundle must not earn the full timeout. */
    long getProgressDeadlineMillis() {
        return isInStalledRun()
                ? metrics.getIdleIntervalMillis() + metrics.getStretchMillis() + getDeadlineMillis(BLOCK_HOP_COUNT)
                : Long.MAX_VALUE;
    }

    /** While nothing commits, no sample can correct a stretch that one slow moment or one liar caused, so it fades. */
    public long getStretchMillis() {
        return metrics.getStretchMillis() >> (isInStalledRun() ? stalledTermCount - 1 : 0);
    }

    private long getDeadlineMillis(int hopCount) {
        return SLACK_MILLIS + hopCount * metrics.getHopMillis();
    }

    private boolean hasStalledTerms() {
        return stalledTermCount >= MIN_STALLED_TERM_COUNT && isTermYoung();
    }

    private boolean canCandidateBeFaulty() {
        return intermittentPeers.intersect(candidate).isEmpty()
                ? !isFaultLimitReachedBy(failedCandidates.union(absentPeers))
                : !isFaultLimitReachedBy(failedCandidates) && !isFaultLimitReachedBy(absentPeers);
    }

    private boolean isFaultLimitReachedBy(MemberSet failedMembers) {
        return failedMembers.subtract(candidate).size()
                >= context.getCommittee().getFaultLimit();
    }

    private boolean isTermYoung() {
        return health.getMillis() - termStartMillis <= MAX_STALLED_TERM_MILLIS;
    }
}
