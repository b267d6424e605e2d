package org.balvane.auditlog.node.monitoring;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.ReplicaStore;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** Records how long the durable writes of {@code delegate} take. */
public record MeasuredStore(ReplicaStore delegate, NodeMetrics metrics) implements ReplicaStore {
    @Override
    public void writeBlock(Block block, Runnable onDurable) {
        delegate.writeBlock(block, metrics.measureSync("block", onDurable));
    }

    @Override
    public void writeVoteState(Bytes voteState, Runnable onDurable) {
        delegate.writeVoteState(voteState, metrics.measureSync("vote", onDurable));
    }

    @Override
    public void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable) {
        delegate.writeRetainedHeaders(headers, onDurable);
    }

    @Override
    public void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        delegate.commit(blocks, certified, snapshot);
    }

    @Override
    public void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        delegate.installSnapshot(snapshot, metrics.measureSync("snapshot", onDurable));
    }

    @Override
    public void readBlock(long height, Consumer<@Nullable Block> callback) {
        delegate.readBlock(height, callback);
    }

    @Override
    public void readSignedHeader(long height, Consumer<@Nullable SignedHeader> callback) {
        delegate.readSignedHeader(height, callback);
    }

    @Override
    public void readHeaders(long firstHeight, int blockCount, Consumer<@Nullable CertifiedRange> callback) {
        delegate.readHeaders(firstHeight, blockCount, callback);
    }
}
