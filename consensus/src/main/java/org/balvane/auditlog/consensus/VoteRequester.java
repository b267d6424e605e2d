package org.balvane.auditlog.consensus;

import java.util.function.Predicate;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.VoteRequest;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/**
 * Asks for votes that were probably lost. When only a bare quorum votes, every node needs every vote, and at 2% loss
 * the periodic retransmission alone lets a block take a second (journal/vote-requests.md).
 */
final class VoteRequester {
    /** While checkpoints come faster than this, later votes replace lost ones sooner than a request would. */
    private static final long MIN_STALL_MILLIS = 100;

    private final Context context;
    private final CertifiedHead head;
    private final Committer committer;
    private final PrepareVoter prepareVoter;
    private final CommitVoter commitVoter;
    private final CheckpointVoter checkpointVoter;

    // This node's votes as of the previous tick: its peers have had time to cast the same.
    private @Nullable Prepare prepare;
    private @Nullable Commit commit;
    private long signedHeight;

    VoteRequester(
            Context context,
            CertifiedHead head,
            Committer committer,
            PrepareVoter prepareVoter,
            CommitVoter commitVoter,
            CheckpointVoter checkpointVoter) {
        this.context = context;
        this.head = head;
        this.committer = committer;
        this.prepareVoter = prepareVoter;
        this.commitVoter = commitVoter;
        this.checkpointVoter = checkpointVoter;
    }

    void tick() {
        if (context.getTimeMillis() - committer.getCommittedMillis() >= MIN_STALL_MILLIS) {
            context.send(findAwaitedPeers(), new VoteRequest());
        }
        prepare = prepareVoter.getNewestVote();
        commit = commitVoter.getNewestVote();
        signedHeight = checkpointVoter.getSignedHeight();
    }

    private MemberSet findAwaitedPeers() {
        MemberSet awaited = MemberSet.EMPTY;
        if (prepare != null) {
            BlockId block = prepare.block();
            awaited = findMissingVoters(
                    block.height(), peer -> peer.newestPrepare != null && !block.isAfter(peer.newestPrepare.block()));
        }
        if (commit != null) {
            BlockId block = commit.block();
            awaited = awaited.union(findMissingVoters(
                    block.height(), peer -> peer.newestCommit != null && !block.isAfter(peer.newestCommit)));
        }
        return awaited.union(findMissingVoters(signedHeight, peer -> peer.checkpointVoteHeight >= signedHeight));
    }

    /** Returns nobody unless the quorum is nearly complete: a larger shortfall is slowness, which requests would worsen. */
    private MemberSet findMissingVoters(long height, Predicate<Peers.Peer> hasVoted) {
        if (height <= head.getHeight()) {
            return MemberSet.EMPTY;
        }
        MemberSet voters = context.peers.select(hasVoted);
        int shortfall = context.getQuorum() - 1 - voters.size();
        return shortfall > 0 && shortfall <= 1 + context.getQuorum() / 10
                ? context.peers.getReachable().subtract(voters)
                : MemberSet.EMPTY;
    }
}
