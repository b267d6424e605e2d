package org.balvane.auditlog.consensus.safety;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Handover;
import org.jspecify.annotations.Nullable;

/**
 * Signs the checkpoints of durable, committed blocks. A signature on a block that a later term can replace would count
 * toward a false receipt for as long as receipts are verified (journal/tentative-signatures-forge-a-receipt.md).
 */
public final class CheckpointVoter {
    /** When many blocks become signable at once, only the newest few are signed: each certifies its ancestors. */
    private static final int MAX_SIGNED_AT_ONCE = 3;

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final CheckpointTally tally;
    private @Nullable CheckpointVote newestVote;

    public CheckpointVoter(Context context, BlockTree tree, CertifiedHead head, CheckpointTally tally) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.tally = tally;
    }

    public @Nullable CheckpointVote getNewestVote() {
        return newestVote;
    }

    public @Nullable Checkpoint getHighestSigned() {
        return newestVote == null ? null : newestVote.checkpoint();
    }

    public void onEpochChange() {
        newestVote = null;
    }

    public void advance() {
        if (context.canVote()) {
            signCommittedBlocks();
        }
    }

    private void signCommittedBlocks() {
        long signedHeight = Math.max(
                newestVote == null ? 0 : newestVote.checkpoint().height(),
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
            newestVote = new CheckpointVote(checkpoint, context.getSigner().sign(checkpoint.getSignedMessage()));
            context.broadcast(newestVote);
            tally.onVote(context.self, newestVote);
        }
    }

    /** A block after the last one of its epoch only carries votes for that one, and never enters the log. */
    private static boolean isCarrier(PendingBlock block) {
        return Objects.requireNonNull(block.state).isEpochClosed()
                && block.getHeader().handover() != Handover.CONFIGURATION;
    }
}
