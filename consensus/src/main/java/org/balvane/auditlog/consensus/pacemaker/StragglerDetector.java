package org.balvane.auditlog.consensus.pacemaker;

import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.PeerState;
import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/**
 * Notices that the next block lacks only the votes of nodes that are still fetching older blocks, as happens when faulty
 * members first let the shard outrun those nodes and then stop voting. No leader could commit it sooner. The wait ends
 * when the honest ones have caught up, which does not depend on the leader.
 */
public final class StragglerDetector {
    /** Faulty members can pretend to catch up, so the timers wait for at most this long. */
    private static final long MAX_WAIT_MILLIS = 5000;

    /** A leader can send headers early, so their age counts only once in this time. */
    private static final long OVERDUE_HEADER_SPACING_MILLIS = 10_000;

    private final Context context;
    private final Peers peers;
    private final ProgressTracker progress;
    private final NetworkEstimator estimator;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final Committer committer;
    private final Timeouts timeouts;

    /** The peers that have lagged or had a full link during this stall. One that reaches the checkpoint must still fetch the next block. */
    private MemberSet stragglers = MemberSet.EMPTY;

    private long certifiedHeight;
    private long certifiedMillis;

    /** A block that this node has stored and that is not certified, and since when. */
    private long storedHeight;

    private long storedMillis;
    private long overdueHeaderMillis = Context.NEVER;

    public StragglerDetector(
            Context context,
            Peers peers,
            ProgressTracker progress,
            NetworkEstimator estimator,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            Committer committer,
            Timeouts timeouts) {
        this.context = context;
        this.peers = peers;
        this.progress = progress;
        this.estimator = estimator;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.committer = committer;
        this.timeouts = timeouts;
    }

    /**
     * Returns whether a block has lacked votes for a sustained turnaround since this node stored it, although peers
     * can fetch it from this node, or for a turnaround since it was first seen. Call it once per tick.
     */
    public boolean areVotesLate() {
        BlockHeader certified = head.getHeader();
        if (!head.isTermEstablished() || storedHeight <= certified.height()) {
            storedMillis = context.getTimeMillis();
            storedHeight = tree.getBlocks().stream()
                    .filter(block -> head.isTermEstablished()
                            && block.isDurable()
                            && block.isInTerm(certified.epoch(), certified.term()))
                    .mapToLong(PendingBlock::getHeight)
                    .max()
                    .orElse(0);
        }
        long now = context.getTimeMillis();
        boolean isHeaderOverdue = now - overdueHeaderMillis >= OVERDUE_HEADER_SPACING_MILLIS
                && head.isTermEstablished()
                && tree.getBlocks().stream()
                        .anyMatch(block -> block.isDurable()
                                && !block.isCommitted()
                                && block.isInTerm(certified.epoch(), certified.term())
                                && now - block.getFirstSeenMillis() > timeouts.getTurnaroundMillis(0));
        if (isHeaderOverdue) {
            overdueHeaderMillis = now;
        }
        return isHeaderOverdue || isStoredBlockOverdue();
    }

    private boolean isStoredBlockOverdue() {
        return context.getTimeMillis() - storedMillis - timeouts.getSigningMillis()
                >= timeouts.getSustainedTurnaroundMillis(0);
    }

    /** Call it once per tick. */
    public boolean isQuorumCatchingUp() {
        if (head.getHeight() > certifiedHeight) {
            certifiedHeight = head.getHeight();
            certifiedMillis = context.getTimeMillis();
        }
        boolean isBehind = progress.classify(tree.getRootHeight()) != PeerState.CURRENT;
        long stalledMillis = context.getTimeMillis() - (isBehind ? certifiedMillis : committer.getCommittedMillis());
        // A new leader waits for the same nodes. Faulty leaders in a row could fake that wait in each term.
        boolean isStarting = !head.isTermEstablished();
        if ((isStarting && (votes.getLeader() < 0 || timeouts.areTimeoutsStrict()))
                || stalledMillis < timeouts.getRetransmissionMillis()
                || stalledMillis > MAX_WAIT_MILLIS) {
            stragglers = MemberSet.EMPTY;
            return false;
        }

        BlockHeader certified = head.getHeader();
        MemberSet lagging = progress.getPeers(PeerState.LAGGING).union(progress.getPeers(PeerState.CATCHING_UP));
        MemberSet saturated = context.getCommittee().getVoters().filter(estimator::isSaturated);
        stragglers = stragglers.union(lagging).union(saturated).intersect(progress.getReachable());
        int leader = isStarting ? votes.getLeader() : certified.leader();
        if (leader != context.self && !progress.isReachable(leader)) {
            return false;
        }
        // Faulty holders can withhold their later votes. A straggler must then fetch every block in flight before it
        // can commit one, because peers repeat only their newest votes.
        boolean isLongStall = storedHeight > certified.height() && isStoredBlockOverdue();
        // A straggler cannot see the next block, and its suspicion would stay valid after it has caught up.
        return isBehind
                || tree.getBlocks().stream()
                        .filter(block -> (isStarting || isLongStall || block.getHeight() == certified.height() + 1)
                                && block.isDurable()
                                && block.isInTerm(context.getEpoch(), votes.getTerm())
                                && context.getTimeMillis() - block.getFirstSeenMillis()
                                        >= timeouts.getRetransmissionMillis())
                        .map(block -> peers.selectHolders(block.getId()).with(context.self))
                        .anyMatch(holders -> (holders.size() < context.getQuorum()
                                        || (isLongStall
                                                && !stragglers.subtract(holders).isEmpty()))
                                && holders.union(stragglers).size() >= context.getQuorum());
    }
}
