package org.balvane.auditlog.consensus.pacemaker;

import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.CertifiedHead;
import org.balvane.auditlog.consensus.safety.CheckpointTally;
import org.balvane.auditlog.consensus.safety.CheckpointVoter;
import org.balvane.auditlog.consensus.safety.CommitVoter;
import org.balvane.auditlog.consensus.safety.Committer;
import org.balvane.auditlog.consensus.safety.PrepareTally;
import org.balvane.auditlog.consensus.safety.PrepareVoter;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks for votes that were probably lost. When only a bare quorum votes, every node needs every vote, and at 2% loss
 * the periodic retransmission alone lets a block take a second (journal/vote-requests.md).
 */
public final class VoteRequester {

    private final Context context;
    private final NetworkEstimator estimator;
    private final ProgressTracker progress;
    private final CertifiedHead head;
    private final Committer committer;
    private final PrepareVoter prepareVoter;
    private final PrepareTally prepareTally;
    private final CommitVoter commitVoter;
    private final CheckpointVoter checkpointVoter;
    private final CheckpointTally checkpointTally;

    private long requestedMillis = Context.NEVER;

    // This node's votes as of the previous tick: its peers have had time to cast the same.
    private @Nullable BlockId prepared;
    private @Nullable CommitVote commit;
    private @Nullable Checkpoint signed;

    public VoteRequester(
            Context context,
            NetworkEstimator estimator,
            ProgressTracker progress,
            CertifiedHead head,
            Committer committer,
            PrepareVoter prepareVoter,
            PrepareTally prepareTally,
            CommitVoter commitVoter,
            CheckpointVoter checkpointVoter,
            CheckpointTally checkpointTally) {
        this.context = context;
        this.estimator = estimator;
        this.progress = progress;
        this.head = head;
        this.committer = committer;
        this.prepareVoter = prepareVoter;
        this.prepareTally = prepareTally;
        this.commitVoter = commitVoter;
        this.checkpointVoter = checkpointVoter;
        this.checkpointTally = checkpointTally;
    }

    public void tick() {
        long now = context.getTimeMillis();
        // While checkpoints come this often, later votes replace lost ones sooner than a request would.
        if (now - committer.getCommittedMillis() >= 2 * Context.TICK_MILLIS
                && now - requestedMillis >= estimator.getHopMillis()) {
            requestedMillis = now;
            context.send(findAwaitedPeers(), new VoteRequest());
        }
        prepared = prepareVoter.getHighestVoted();
        commit = commitVoter.getNewestVote();
        signed = checkpointVoter.getHighestSigned();
    }

    /** Counts only the votes for this node's own blocks: a liar's vote for another block fills no quorum. */
    private MemberSet findAwaitedPeers() {
        MemberSet awaited = MemberSet.EMPTY;
        if (prepared != null) {
            awaited = findMissingVoters(prepared.height(), prepareTally.getVoters(prepared));
        }
        if (commit != null) {
            awaited = awaited.union(findMissingVoters(commit.block().height(), commitVoter.getVoters(commit.block())));
        }
        if (signed != null) {
            awaited = awaited.union(findMissingVoters(signed.height(), checkpointTally.getSigners(signed)));
        }
        return awaited;
    }

    /** Returns nobody unless the quorum is nearly complete: a larger shortfall is slowness, which requests would worsen. */
    private MemberSet findMissingVoters(long height, MemberSet voters) {
        int shortfall = context.getQuorum() - voters.size();
        return height > head.getHeight()
                        && !voters.isEmpty()
                        && shortfall > 0
                        && shortfall <= 1 + context.getQuorum() / 10
                ? progress.getReachable().subtract(voters)
                : MemberSet.EMPTY;
    }
}
