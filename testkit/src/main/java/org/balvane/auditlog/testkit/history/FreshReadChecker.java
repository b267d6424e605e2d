package org.balvane.auditlog.testkit.history;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.loadgen.history.Event;

/** P5: an answer covers the receipt that the reader presented and, by default, every receipt issued before the read. */
final class FreshReadChecker {
    private FreshReadChecker() {}

    static void check(ShardRecord record, Verdict verdict) {
        History history = record.history();
        NavigableMap<Long, Long> receiptedSizes = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
        history.saved.stream()
                .sorted(Comparator.comparingLong(Event.Saved::completedUs))
                .forEachOrdered(saved -> {
                    long size = getTreeSize(history, saved.checkpoint());
                    if (size > receiptedSizes.lastEntry().getValue()) {
                        receiptedSizes.put(saved.completedUs(), size);
                    }
                });
        for (Event.Read read : history.listHonestReads()) {
            long receiptedSize = receiptedSizes
                    .headMap(read.sentUs() - record.clockErrorUs(), false)
                    .lastEntry()
                    .getValue();
            long requiredSize = Math.max(read.presentedTreeSize(), read.confirmed() ? receiptedSize : 0);
            long size = getTreeSize(history, read.checkpoint());
            verdict.require(
                    size >= requiredSize,
                    () -> read + " covers " + size + " entries; expected at least " + requiredSize);
        }
    }

    private static long getTreeSize(History history, String checkpointId) {
        return history.getCheckpoint(checkpointId).checkpoint().treeSize();
    }
}
