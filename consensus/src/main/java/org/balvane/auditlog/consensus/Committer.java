package org.balvane.auditlog.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.ledger.LedgerState;

/** Appends certified, durable blocks to the log and moves the root. */
final class Committer {
    /** Is told of each new root. */
    interface Subscriber {
        void onCheckpoint(List<Block> blocks, CertifiedHeader certified, LedgerState state);
    }

    private final Context context;
    private final BlockTree tree;
    private final CertifiedHead head;
    private final PipelineMetrics metrics;
    private final VoteLossMonitor voteLoss;
    private final Subscriber subscriber;
    private long committedMillis = Peers.NEVER;

    Committer(
            Context context,
            BlockTree tree,
            CertifiedHead head,
            PipelineMetrics metrics,
            VoteLossMonitor voteLoss,
            Subscriber subscriber) {
        this.context = context;
        this.tree = tree;
        this.head = head;
        this.metrics = metrics;
        this.voteLoss = voteLoss;
        this.subscriber = subscriber;
    }

    /** Returns when the root last moved. */
    long getCommittedMillis() {
        return committedMillis;
    }

    /** Commits up to the lowest checkpoint, so that the store sees every one. Returns whether the root moved. */
    boolean advance() {
        for (PendingBlock last : tree.getBlocks()) {
            if (last.durable && last.checkpointSignatures != null && !tree.frozen) {
                List<Block> blocks = new ArrayList<>();
                for (PendingBlock block = last; block != null; block = block.parent) {
                    blocks.addFirst(Objects.requireNonNull(block.block));
                    voteLoss.recordCommit(block);
                }
                LedgerState state = Objects.requireNonNull(last.state);
                CertifiedHeader certified = new CertifiedHeader(last.getHeader(), last.checkpointSignatures);
                context.store.commit(blocks, certified, () -> state.toSnapshot(certified.signatures()));
                metrics.recordCheckpoint(
                        last,
                        blocks.stream()
                                .mapToLong(block -> block.encodedPayload().length())
                                .sum());
                moveRoot(blocks, certified, state);
                return true;
            }
        }
        return false;
    }

    void moveRoot(List<Block> blocks, CertifiedHeader certified, LedgerState state) {
        head.accept(certified);
        tree.setRoot(state, certified);
        committedMillis = context.getTimeMillis();
        subscriber.onCheckpoint(blocks, certified, state);
    }
}
