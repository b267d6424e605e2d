package org.balvane.auditlog.consensus.safety;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Signature;
import org.jspecify.annotations.Nullable;

/**
 * Signs the checkpoints of durable blocks: tentatively with the commit vote, which saves a round of votes, and finally
 * once the block is committed (journal/tentative-checkpoints.md).
 */
public final class CheckpointVoter {
    /** When many blocks become signable at once, only the newest few are signed: each certifies its ancestors. */
    private static final int MAX_SIGNED_AT_ONCE = 3;

    private final Context context;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final CertifiedHead head;
    private final CommitVoter commitVoter;
    private final CheckpointTally tally;
    private @Nullable CheckpointVote newestFinalVote;
    private @Nullable TentativeCheckpointVote newestTentativeVote;

    public CheckpointVoter(
            Context context,
            BlockTree tree,
            VoteJournal votes,
            CertifiedHead head,
            CommitVoter commitVoter,
            CheckpointTally tally) {
        this.context = context;
        this.tree = tree;
        this.votes = votes;
        this.head = head;
        this.commitVoter = commitVoter;
        this.tally = tally;
    }

    public @Nullable CheckpointVote getNewestFinalVote() {
        return newestFinalVote;
    }

    public @Nullable TentativeCheckpointVote getNewestTentativeVote() {
        return newestTentativeVote;
    }

    /** Returns the highest checkpoint that this node has signed finally, or tentatively in this term. */
    public @Nullable Checkpoint getHighestSigned() {
        Checkpoint signed = newestFinalVote == null ? null : newestFinalVote.checkpoint();
        return newestTentativeVote != null
                        && (signed == null || newestTentativeVote.checkpoint().height() > signed.height())
                ? newestTentativeVote.checkpoint()
                : signed;
    }

    public void onTermChange() {
        newestTentativeVote = null;
    }

    public void onEpochChange() {
        newestFinalVote = null;
    }

    public void advance() {
        if (context.canVote()) {
            signCommittedBlocks();
            signLockedBlocks();
        }
    }

    private void signCommittedBlocks() {
        long signedHeight = Math.max(
                newestFinalVote == null ? 0 : newestFinalVote.checkpoint().height(),
                head.getHeight() - PrepareVoter.MAX_VOTE_LAG_BLOCKS);
        Deque<PendingBlock> unsigned = new ArrayDeque<>();
        tree.commitAncestors();
        for (PendingBlock block : tree.getBlocks().reversed()) {
            if (block.committed
                    && block.durable
                    && block.getHeight() > signedHeight
                    && unsigned.size() < MAX_SIGNED_AT_ONCE
                    && !isCarrier(block)) {
                unsigned.addFirst(block);
            }
        }
        for (PendingBlock block : unsigned) {
            Checkpoint checkpoint = block.getHeader().toCheckpoint();
            Signature signature = block.tentativeSignature;
            boolean isTentativeVoteCurrent = signature != null && block.isInTerm(context.getEpoch(), votes.getTerm());
            newestFinalVote = new CheckpointVote(checkpoint, signature != null ? signature : sign(checkpoint));
            if (!isTentativeVoteCurrent) {
                context.broadcast(newestFinalVote);
            }
            tally.onFinalVote(context.self, newestFinalVote);
        }
    }

    /** Signs the blocks for which the newest commit vote counts: its own, and that block's ancestors of the same term. */
    private void signLockedBlocks() {
        Commit commit = commitVoter.getNewestVote();
        Checkpoint signed = getHighestSigned();
        long signedHeight = signed == null ? 0 : signed.height();
        if (commit == null || commit.block().height() <= signedHeight) {
            return;
        }
        Deque<PendingBlock> unsigned = new ArrayDeque<>();
        for (PendingBlock block = tree.find(BlockKey.of(commit.block()));
                block != null
                        && block.durable
                        && block.isInTerm(commit.block().epoch(), commit.block().term())
                        && block.getHeight() > signedHeight
                        && unsigned.size() < MAX_SIGNED_AT_ONCE
                        && !isCarrier(block);
                block = block.parent) {
            unsigned.addFirst(block);
        }
        for (PendingBlock block : unsigned) {
            Checkpoint checkpoint = block.getHeader().toCheckpoint();
            block.tentativeSignature = sign(checkpoint);
            newestTentativeVote = new TentativeCheckpointVote(
                    commit.block().term(), tree.getRootHeight(), checkpoint, block.tentativeSignature);
            context.broadcast(newestTentativeVote);
            tally.onTentativeVote(context.self, newestTentativeVote);
        }
    }

    private Signature sign(Checkpoint checkpoint) {
        return context.getSigner().sign(checkpoint.getSignedMessage());
    }

    /** A block after the last one of its epoch only carries votes for that one, and never enters the log. */
    private static boolean isCarrier(PendingBlock block) {
        return Objects.requireNonNull(block.state).isEpochClosed()
                && block.getHeader().handover() != Handover.CONFIGURATION;
    }
}
