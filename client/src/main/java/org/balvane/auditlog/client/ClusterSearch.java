package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.balvane.auditlog.client.lookup.Period;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Reads the tree of {@code head} from the nodes of one shard for a lookup. A scan shows no node the key or its matches. */
record ClusterSearch(ShardContext shard, CertifiedCheckpoint head, ShardSearch search) {
    RangeStart startRange() throws IOException, VerificationException, InterruptedException {
        return search.startRange(getTreeSize(), null, this::findRangeStart);
    }

    /** Returns the tree size or, if the save period ends before it, the index of the first entry with a later log time. */
    long findEndIndex() throws IOException, VerificationException, InterruptedException {
        Period period = search.getQuery().savePeriod();
        if (period.until() == null) {
            return getTreeSize();
        }
        try (QuerySession session = new QuerySession(shard, null)) {
            return session.run(connection -> fetchLastHeaderBefore(session, connection, period.getUntilMillis()))
                    .map(header -> Math.min(header.treeSize(), getTreeSize()))
                    .orElse(0L);
        } catch (PrunedException _) {
            return getTreeSize();
        }
    }

    /** Verifies every entry of the range from {@code firstIndex} to before {@code endIndex} that a node still holds. */
    void scanEntries(long firstIndex, long endIndex) throws IOException, VerificationException, InterruptedException {
        long untilMillis = search.getQuery().savePeriod().getUntilMillis();
        for (long index = firstIndex; index < endIndex; ) {
            try (LogReader reader = openReader(index)) {
                while (index < endIndex) {
                    List<LogEntry> page = reader.readNext();
                    page = page.subList(0, (int) Math.min(page.size(), endIndex - index));
                    search.addPage(page);
                    if (page.getLast().getTimeMillis() >= untilMillis) {
                        return;
                    }
                    index += page.size();
                }
            } catch (PrunedException e) {
                long heldIndex = findHeldIndex(index, endIndex);
                search.addUnsearched(index, heldIndex - index, String.valueOf(e.getMessage()));
                index = heldIndex;
            }
        }
    }

    /** Returns an index after {@code prunedIndex} that a node holds, or {@code endIndex}. It is the first if one run is pruned. */
    private long findHeldIndex(long prunedIndex, long endIndex)
            throws IOException, VerificationException, InterruptedException {
        long lowIndex = prunedIndex + 1;
        long highIndex = endIndex;
        while (lowIndex < highIndex) {
            long index = (lowIndex + highIndex) >>> 1;
            try (LogReader reader = openReader(index)) {
                var _ = reader.readSingleEntry();
                highIndex = index;
            } catch (PrunedException _) {
                lowIndex = index + 1;
            }
        }
        return highIndex;
    }

    private LogReader openReader(long index) throws VerificationException {
        return new LogReader(shard, ReadOptions.from(index).withCheckpoint(head));
    }

    /** Returns the start of the log if no node has the headers around {@code sinceMillis}. */
    private RangeStart findRangeStart(long sinceMillis)
            throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, null)) {
            return RangeStart.find(
                    timeMillis -> session.run(connection -> fetchLastHeaderBefore(session, connection, timeMillis))
                            .orElse(null),
                    sinceMillis);
        } catch (PrunedException _) {
            return RangeStart.LOG_START;
        }
    }

    private Optional<BlockHeader> fetchLastHeaderBefore(
            QuerySession session, NodeConnection connection, long timeMillis)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.FindTime(getTreeSize(), timeMillis);
        PageVerifier verifier = shard.createPageVerifier();
        CertifiedRange range = session.await(connection.call(request, Response.TimeBoundary.class))
                .headers();
        Optional<BlockHeader> header = verifier.verifyTimeBoundary(range, timeMillis, head.checkpoint());
        if (header.isPresent()) {
            new RetiredKeyCheck(shard, session, connection)
                    .confirmHeaders(
                            range,
                            RetiredKeyCheck.createQuestion(
                                    "the last header before log time " + timeMillis,
                                    request,
                                    Response.TimeBoundary.class,
                                    other -> verifier.verifyTimeBoundary(other.headers(), timeMillis, head.checkpoint())
                                            .equals(header)));
        }
        return header;
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
