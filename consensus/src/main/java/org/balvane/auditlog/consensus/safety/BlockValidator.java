package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.balvane.auditlog.consensus.Warning;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.InvalidBlockException;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Validation;
import org.jspecify.annotations.Nullable;

/** Validates each rebuilt block against its parent's state, and writes it to disk. */
public final class BlockValidator {
    /** The blocks of one task take no longer than one large block. */
    private static final long MAX_RUN_BYTES = Limits.MAX_PAYLOAD_BYTES / 2;

    private static final int MAX_RUN_BLOCK_COUNT = 16;

    private record Verdict(@Nullable LedgerState state, String error) {}

    private final Context context;
    private final BlockTree tree;
    private final BiPredicate<LedgerState, Block> isWithheld;
    private @Nullable BlockId newestInvalidBlock;

    /** {@code isWithheld} selects, by its parent, a block that gets no vote from this node until an honest one has endorsed it. */
    public BlockValidator(Context context, BlockTree tree, BiPredicate<LedgerState, Block> isWithheld) {
        this.isWithheld = isWithheld;
        this.context = context;
        this.tree = tree;
    }

    public void advance() {
        for (PendingBlock pending : tree.getBlocks()) {
            Block block = pending.block;
            if (block != null && isWaiting(pending) && !tree.isFrozen()) {
                LedgerState parent = tree.findState(BlockKey.ofParent(block.header()));
                if (parent != null && (pending.endorsed || !isWithheld.test(parent, block))) {
                    validateRun(pending.endorsed ? findRun(pending) : List.of(pending), parent);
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

    /**
     * Returns {@code first} and the endorsed blocks that wait behind it. Each task costs a turn of the event loop, so with one block per
     * task a busy node would validate hardly faster than blocks arrive (journal/restarts-under-load.md).
     */
    private List<PendingBlock> findRun(PendingBlock first) {
        List<PendingBlock> run = new ArrayList<>(List.of(first));
        long runBytes = first.getPayloadLength();
        for (PendingBlock pending : tree.getBlocks()) {
            if (run.getLast().equals(pending.parent) && pending.endorsed && isWaiting(pending)) {
                runBytes += pending.getPayloadLength();
                if (runBytes > MAX_RUN_BYTES || run.size() == MAX_RUN_BLOCK_COUNT) {
                    break;
                }
                run.add(pending);
            }
        }
        return run;
    }

    private static boolean isWaiting(PendingBlock pending) {
        return pending.block != null && pending.state == null && !pending.busy && !pending.invalid;
    }

    private void validateRun(List<PendingBlock> run, LedgerState parent) {
        // An honest node has checked the signatures inside an endorsed block. Prepare votes do not show that.
        Validation validation = run.getFirst().endorsed ? Validation.TRUSTED : Validation.FULL;
        List<Block> blocks = run.stream()
                .map(pending -> Objects.requireNonNull(pending.block))
                .toList();
        run.forEach(pending -> pending.busy = true);
        context.compute(() -> applyRun(parent, blocks, validation), verdicts -> {
            run.forEach(pending -> pending.busy = false);
            for (int index = 0; index < verdicts.size(); index++) {
                handleVerdict(run.get(index), blocks.get(index), verdicts.get(index));
            }
        });
    }

    private void handleVerdict(PendingBlock pending, Block block, Verdict verdict) {
        if (verdict.state() == null) {
            pending.invalid = true;
            blameLeader(block.header(), verdict.error());
        } else if (!pending.removed && !tree.isFrozen()) {
            persist(pending, block, verdict.state());
        }
    }

    /** Returns the verdicts up to that of the first invalid block. */
    private static List<Verdict> applyRun(LedgerState parent, List<Block> blocks, Validation validation) {
        List<Verdict> verdicts = new ArrayList<>();
        LedgerState state = parent;
        while (state != null && verdicts.size() < blocks.size()) {
            verdicts.add(apply(state, blocks.get(verdicts.size()), validation));
            state = verdicts.getLast().state();
        }
        return verdicts;
    }

    private static Verdict apply(LedgerState parent, Block block, Validation validation) {
        try {
            return new Verdict(parent.apply(block, validation), "");
        } catch (InvalidBlockException e) {
            return new Verdict(null, String.valueOf(e.getMessage()));
        }
    }
}
