package org.balvane.auditlog.node.history;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.ReplicaStore;
import org.balvane.auditlog.consensus.StoredState;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.RecoveredState;
import org.jspecify.annotations.Nullable;

/** Backs a replica with a {@link LogStore}, moving reads off the replica's thread and callbacks onto it. */
public final class DiskReplicaStore implements ReplicaStore {
    private final LogStore store;
    private final Executor replicaExecutor;
    private final Executor readExecutor;

    public DiskReplicaStore(LogStore store, Executor replicaExecutor, Executor readExecutor) {
        this.store = store;
        this.replicaExecutor = replicaExecutor;
        this.readExecutor = readExecutor;
    }

    /** Returns what the disk held when the store was opened. It can be called once. */
    public StoredState takeStoredState() {
        RecoveredState state = store.takeRecoveredState();
        return new StoredState(
                state.intact(),
                state.voteState(),
                state.snapshot(),
                state.blocks(),
                state.checkpoint(),
                store.getRecoveredHeaders());
    }

    @Override
    public void writeBlock(Block block, Runnable onDurable) {
        store.writeBlock(block, () -> replicaExecutor.execute(onDurable));
    }

    @Override
    public void writeVoteState(Bytes voteState, Runnable onDurable) {
        store.writeVoteState(voteState, () -> replicaExecutor.execute(onDurable));
    }

    @Override
    public void writeRetainedHeaders(RetainedHeaders headers, Runnable onDurable) {
        store.writeRetainedHeaders(headers, () -> replicaExecutor.execute(onDurable));
    }

    @Override
    public void commit(List<Block> blocks, CertifiedHeader certified, Supplier<Snapshot> snapshot) {
        store.commit(certified, snapshot);
    }

    @Override
    public void installSnapshot(Snapshot snapshot, Runnable onDurable) {
        store.installSnapshot(snapshot, () -> replicaExecutor.execute(onDurable));
    }

    @Override
    public void readBlock(long height, Consumer<@Nullable Block> callback) {
        // A peer that far behind takes a snapshot, and a liar cannot make the read threads wait for fragments.
        read(
                () -> store.getHistory().isOnlyCoded(height)
                        ? null
                        : store.getHistory().readBlock(height),
                callback);
    }

    @Override
    public void readSignedHeader(long height, Consumer<@Nullable SignedHeader> callback) {
        read(() -> store.readSignedHeader(height), callback);
    }

    @Override
    public void readHeaders(long firstHeight, int blockCount, Consumer<@Nullable CertifiedRange> callback) {
        read(() -> store.getHistory().readHeaders(firstHeight, blockCount), callback);
    }

    private <T> void read(Supplier<@Nullable T> reader, Consumer<@Nullable T> callback) {
        readExecutor.execute(() -> {
            try {
                T value = reader.get();
                replicaExecutor.execute(() -> callback.accept(value));
            } catch (HistoryUnavailableException e) {
                replicaExecutor.execute(() -> callback.accept(null));
            }
        });
    }
}
