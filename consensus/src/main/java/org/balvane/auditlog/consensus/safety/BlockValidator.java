package org.balvane.auditlog.consensus.safety;

import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.jspecify.annotations.Nullable;

/** Validates each rebuilt block against its parent's state, and writes it to disk. */
public final class BlockValidator {
    private record Verdict(@Nullable LedgerState state, String error) {}

    private final Context context;
    private final BlockTree tree;
    private @Nullable BlockId newestInvalidBlock;

    public BlockValidator(Context context, BlockTree tree) {
        this.context = context;
        this.tree = tree;
    }

    public void advance() {
        for (PendingBlock pending : tree.getBlocks()) {
            Block block = pending.block;
            if (block != null && pending.state == null && !pending.busy && !pending.invalid && !tree.isFrozen()) {
                LedgerState parent = tree.findState(BlockKey.ofParent(block.header()));
                if (parent != null) {
                    validate(pending, block, parent);
                }
            }
        }
    }

    /** Writes a block whose state is known. */
    public void persist(PendingBlock pending, Block block, LedgerState state) {
        pending.state = state;
        context.store.writeBlock(block, context.trackWrite(() -> pending.durable = true));
    }

    public void blameLeader(BlockHeader header, String reason) {
        BlockId id = header.computeId();
        if (newestInvalidBlock == null || id.isAfter(newestInvalidBlock)) {
            newestInvalidBlock = id;
        }
        context.listener.onWarning(
                Warning.INVALID_BLOCK,
                header.leader(),
                "the block at height " + header.height() + " is invalid: " + reason);
    }

    public boolean hasInvalidBlock(int epoch, long term) {
        return newestInvalidBlock != null && newestInvalidBlock.epoch() == epoch && newestInvalidBlock.term() == term;
    }

    private void validate(PendingBlock pending, Block block, LedgerState parent) {
        // An honest node has checked the signatures inside an endorsed block. Prepare votes do not show that.
        Validation validation = pending.endorsed ? Validation.TRUSTED : Validation.FULL;
        pending.busy = true;
        context.compute(() -> apply(parent, block, validation), verdict -> {
            pending.busy = false;
            if (verdict.state() == null) {
                pending.invalid = true;
                blameLeader(block.header(), verdict.error());
            } else if (!pending.removed && !tree.isFrozen()) {
                persist(pending, block, verdict.state());
            }
        });
    }

    private static Verdict apply(LedgerState parent, Block block, Validation validation) {
        try {
            return new Verdict(parent.apply(block, validation), "");
        } catch (InvalidBlockException e) {
            return new Verdict(null, String.valueOf(e.getMessage()));
        }
    }
}
