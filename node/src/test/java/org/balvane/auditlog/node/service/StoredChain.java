package org.balvane.auditlog.node.service;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.StoreListener;

/** Writes a {@link TestChain} to a store that fails the test on any error. */
final class StoredChain implements StoreListener {
    private StoredChain() {}

    static LogStore createStore(Path directory, TestChain chain) throws IOException {
        LogStore store =
                LogStore.open(directory, chain.getOrigin(), 0, LogStore.DEFAULT_SEGMENT_BYTES, new StoredChain());
        for (Block block : chain.getBlocks()) {
            Snapshot snapshot = chain.createSnapshot(block.header().height());
            store.writeBlock(block, () -> {});
            store.commit(snapshot.certified(), () -> snapshot);
        }
        return store;
    }

    @Override
    public void onFailure(IOException cause) {
        throw new UncheckedIOException(cause);
    }

    @Override
    public void onDamage(String description) {
        throw new AssertionError(description);
    }
}
