package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.VerificationException;

/** Reads the tree of {@code head} from the nodes of one shard for a lookup. A scan shows no node the key or its matches. */
record ClusterSearch(ShardContext shard, CertifiedCheckpoint head, ShardSearch search) {
    interface PageSink {
        void accept(List<LogEntry> page) throws IOException, InterruptedException;
    }

    RangeStart startRange() throws IOException, VerificationException, InterruptedException {
        return search.startRange(getTreeSize(), null, new TimeSearch(shard, head)::findRangeStart);
    }

    /** Returns the tree size or, if the save period ends before it, the index of the first entry with a later log time. */
    long findEndIndex() throws IOException, VerificationException, InterruptedException {
        Period period = search.getQuery().savePeriod();
        if (period.until() == null) {
            return getTreeSize();
        }
        try (QuerySession session = new QuerySession(shard, null)) {
            return session.run(connection -> new TimeSearch(shard, head)
                            .fetchLastHeaderBefore(session, connection, period.getUntilMillis()))
                    .map(header -> Math.min(header.treeSize(), getTreeSize()))
                    .orElse(0L);
        } catch (PrunedException _) {
            return getTreeSize();
        }
    }

    /** Verifies every entry of the range from {@code firstIndex} to before {@code endIndex} that a node still holds. */
    void scanEntries(long firstIndex, long endIndex) throws IOException, VerificationException, InterruptedException {
        scanEntries(firstIndex, endIndex, search::addPage);
    }

    void scanEntries(long firstIndex, long endIndex, PageSink sink)
            throws IOException, VerificationException, InterruptedException {
        long untilMillis = search.getQuery().savePeriod().getUntilMillis();
        for (long index = firstIndex; index < endIndex; ) {
            try (LogReader reader = openReader(shard, head, index)) {
                while (index < endIndex) {
                    List<LogEntry> page = reader.readNext();
                    page = page.subList(0, (int) Math.min(page.size(), endIndex - index));
                    sink.accept(page);
                    if (page.getLast().getTimeMillis() >= untilMillis) {
                        return;
                    }
                    index += page.size();
                }
            } catch (PrunedException e) {
                long heldIndex = findHeldIndex(shard, head, index, endIndex);
                search.addUnsearched(index, heldIndex - index, String.valueOf(e.getMessage()));
                index = heldIndex;
            }
        }
    }

    /** Returns an index after {@code prunedIndex} that a node holds, or {@code endIndex}. It is the first if one run is pruned. */
    static long findHeldIndex(ShardContext shard, CertifiedCheckpoint head, long prunedIndex, long endIndex)
            throws IOException, VerificationException, InterruptedException {
        long lowIndex = prunedIndex + 1;
        long highIndex = endIndex;
        while (lowIndex < highIndex) {
            long index = (lowIndex + highIndex) >>> 1;
            try (LogReader reader = openReader(shard, head, index)) {
                var _ = reader.readSingleEntry();
                highIndex = index;
            } catch (PrunedException _) {
                lowIndex = index + 1;
            }
        }
        return highIndex;
    }

    private static LogReader openReader(ShardContext shard, CertifiedCheckpoint head, long index)
            throws VerificationException {
        return new LogReader(shard, ReadOptions.from(index).withCheckpoint(head));
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
