package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.storage.CodedHistory;
import org.balvane.auditlog.storage.HistorySection;
import org.balvane.auditlog.storage.SegmentRange;

/** Held ranges of 10 blocks, with a checkpoint after every fifth. They supply only what a backfill needs, and no block. */
record TestCodedHistory(TestChain chain, long getExpiredHeight, long getFirstHeight, long getHeldHeight)
        implements CodedHistory {
    @Override
    public long getCertifiedHeight() {
        return getHeldHeight;
    }

    @Override
    public long getExpiredSize() {
        return chain.getBlock(getExpiredHeight + 1).getFirstIndex();
    }

    @Override
    public List<SegmentRange> listDamagedRanges() {
        return List.of();
    }

    @Override
    public LedgerStart readLedgerStart(long height) {
        Snapshot start = chain.createSnapshot(findRange(height).firstHeight() - 1);
        return new LedgerStart(start.header(), start.frontier(), start.state());
    }

    @Override
    public <T> T query(long height, HistorySection.Query<T> query) {
        try {
            return query.run((HistorySection) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {HistorySection.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "getRange" -> findRange(height);
                        case "readCheckpoint" -> chain.certify(Math.ceilDiv((Long) arguments[0], 5) * 5);
                        default -> throw new UnsupportedOperationException(method.getName());
                    }));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SegmentRange findRange(long height) {
        long lastHeight = Math.ceilDiv(findCeilingHeight(height), 10) * 10;
        return new SegmentRange(
                lastHeight - 9,
                lastHeight,
                chain.getBlock(lastHeight - 9).getFirstIndex(),
                chain.getBlock(lastHeight).header().treeSize());
    }
}
