package org.balvane.auditlog.consensus.safety;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.ledger.LedgerState;

/** Appends certified, durable blocks to the log and moves the root. */
public final class Committer {
    /** Is told of each new root. */
    public interface Subscriber {
        void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state);
    }

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final Consumer<List<PendingBlock>> onCommit;
    private final Subscriber subscriber;
    private long committedMillis = Context.NEVER;

    public Committer(
            Context context,
            BlockTree tree,
            CertifiedHead head,
            Consumer<List<PendingBlock>> onCommit,
            Subscriber subscriber) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.onCommit = onCommit;
        this.subscriber = subscriber;
    }

    /** Returns when the root last moved. */
    public long getCommittedMillis() {
        return committedMillis;
    }

    /** Commits up to the lowest checkpoint, so that the store sees every one. Returns whether the root moved. */
    public boolean advance() {
        for (PendingBlock last : tree.getBlocks()) {
            if (last.durable && last.checkpointSignatures != null && !tree.isFrozen()) {
                List<PendingBlock> chain = new ArrayList<>();
                for (PendingBlock block = last; block != null; block = block.parent) {
                    chain.addFirst(block);
                }
                List<Block> blocks = chain.stream()
                        .map(block -> Objects.requireNonNull(block.block))
                        .toList();
                LedgerState state = Objects.requireNonNull(last.state);
                CertifiedHeader certified = new CertifiedHeader(last.getHeader(), last.checkpointSignatures);
                context.store.commit(blocks, certified, () -> state.toSnapshot(certified.signatures()));
                onCommit.accept(chain);
                moveRoot(blocks, certified, state);
                return true;
            }
        }
        return false;
    }

    public void moveRoot(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        head.accept(certified);
        tree.setRoot(state, certified);
        committedMillis = context.getTimeMillis();
        subscriber.onCheckpoint(blocks, certified, state);
    }
}
