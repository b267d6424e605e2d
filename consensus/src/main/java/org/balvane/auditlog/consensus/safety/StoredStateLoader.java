package org.balvane.auditlog.consensus.safety;

import java.util.Objects;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;

/** Rebuilds the block tree from the disk, and commits what the stored checkpoints cover. */
public record StoredStateLoader(BlockTree tree, CertifiedHead head, HeaderRegistry headers, Committer committer) {
    public void load(StoredState stored, VoteState voteState) {
        for (Block block : stored.blocks()) {
            LedgerState parent = tree.findState(BlockKey.ofParent(block.header()));
            if (parent != null) {
                loadBlock(parent, block);
            }
        }
        Stream.concat(voteState.epochEnds().stream(), Stream.ofNullable(stored.checkpoint()))
                .forEach(checkpoint -> {
                    PendingBlock block =
                            tree.find(BlockKey.of(checkpoint.header().computeId()));
                    if (block != null) {
                        head.accept(checkpoint);
                        committer.advance();
                    }
                });
        for (PendingBlock block : tree.getBlocks()) {
            if (block.signedHeader != null) {
                headers.register(block.signedHeader);
            }
        }
    }

    private void loadBlock(LedgerState parent, Block block) {
        try {
            LedgerState state = parent.apply(block, Validation.TRUSTED);
            PendingBlock pending = Objects.requireNonNull(tree.track(BlockKey.of(state.getId())));
            tree.setBlock(pending, block);
            pending.state = state;
            pending.durable = true;
        } catch (InvalidBlockException e) {
            throw new FormatException(
                    "the stored block at height " + block.header().height() + " is invalid: " + e.getMessage(), e);
        }
    }
}
