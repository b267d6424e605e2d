package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupFilter;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of a {@link KeyQuery} in the tree of one fresh checkpoint. Every entry returned is verified, but
 * only the verdict of {@link #scanRange} can prove that none is missing. Blocking, and not thread-safe.
 */
public final class KeyLookup {
    /** Matches at most this far apart are fetched in one page. */
    private static final int MAX_PAGE_SPAN = 256;

    private static final int TYPICAL_ENTRY_BYTES = 1024;

    /** Receives matches in index order. */
    public interface Sink {
        void accept(List<LogEntry> entries) throws IOException;
    }

    private record Step(List<LogEntry> entries, long nextIndex) {
        /** Where at least one entry in 8 matches, reading whole pages is faster than asking the index. */
        boolean isDense() {
            return entries.size() >= Response.KeyMatches.MAX_INDEX_COUNT
                    && nextIndex - entries.getFirst().getIndex() <= 8L * entries.size();
        }
    }

    private final ShardContext shard;
    private final KeyQuery query;
    private final KeyMatcher matcher;
    private final @Nullable Integer indexMember;
    private final CertifiedCheckpoint head;

    /** {@code indexMember} is the only member that may learn the key and its tags, or null for any. */
    KeyLookup(
            ShardContext shard,
            KeyQuery query,
            KeyMatcher matcher,
            @Nullable Integer indexMember,
            CertifiedCheckpoint head) {
        this.matcher = matcher;
        this.indexMember = indexMember;
        this.shard = shard;
        this.query = query;
        this.head = head;
    }

    /** Returns the checkpoint whose tree is searched. */
    public Checkpoint getCheckpoint() {
        return head.checkpoint();
    }

    /** Asks a node's index. A lying node can omit matches. */
    public LookupVerdict searchIndex(Sink sink) throws IOException, VerificationException, InterruptedException {
        RangeStart start = findRangeStart();
        LookupFilter filter = new LookupFilter(query, matcher, start, getCheckpoint(), LookupVerdict.Method.INDEX);
        try (QuerySession session = new QuerySession(shard, indexMember)) {
            for (Step step = new Step(List.of(), start.index()); step.nextIndex() < getTreeSize(); ) {
                boolean dense = step.isDense();
                Request.FindKey request = new Request.FindKey(
                        getTreeSize(),
                        step.nextIndex(),
                        matcher.getStoredKeys(),
                        start.minLogTimeMillis(),
                        query.untilMillis());
                step = session.run(connection -> dense
                        ? filterPage(session, connection, request.firstIndex(), filter)
                        : readMatches(session, connection, request, filter));
                sink.accept(filter.selectMatches(step.entries()));
            }
        }
        return filter.getVerdict();
    }

    /** Verifies every entry of the time range, and opens the sealed ones that the client has an identity for. */
    public LookupVerdict scanRange(Sink sink) throws IOException, VerificationException, InterruptedException {
        RangeStart start = findRangeStart();
        LookupFilter filter = new LookupFilter(query, matcher, start, getCheckpoint(), LookupVerdict.Method.SCAN);
        try (LogReader reader =
                new LogReader(shard, ReadOptions.from(start.index()).withCheckpoint(head))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                sink.accept(filter.selectMatches(page));
                if (page.getLast().getTimeMillis() >= query.untilMillis()) {
                    break;
                }
            }
        }
        return filter.getVerdict();
    }

    private RangeStart findRangeStart() throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, null)) {
            return RangeStart.find(
                    timeMillis -> session.run(connection -> fetchLastHeaderBefore(session, connection, timeMillis))
                            .orElse(null),
                    query.sinceMillis());
        }
    }

    private Optional<BlockHeader> fetchLastHeaderBefore(
            QuerySession session, NodeConnection connection, long timeMillis)
            throws IOException, VerificationException, InterruptedException {
        CertifiedRange range = session.await(
                        connection.call(new Request.FindTime(getTreeSize(), timeMillis), Response.TimeBoundary.class))
                .headers();
        List<BlockHeader> headers = shard.getVerified().verifyHeaders(range, shard.getShard());
        List<BlockHeader> earlier = headers.stream()
                .takeWhile(header -> header.summary().timeMillis() < timeMillis)
                .toList();
        if (earlier.isEmpty() && headers.getFirst().height() > 1) {
            throw new VerificationException("the headers start after log time " + timeMillis);
        }
        if (earlier.size() == headers.size()
                && headers.getLast().height() < getCheckpoint().height()) {
            throw new UnavailableException(
                    "the node's headers end before height " + getCheckpoint().height());
        }
        return earlier.reversed().stream().findFirst();
    }

    private Step readMatches(
            QuerySession session, NodeConnection connection, Request.FindKey request, LookupFilter filter)
            throws IOException, VerificationException, InterruptedException {
        long firstIndex = request.firstIndex();
        Response.KeyMatches matches = session.await(connection.call(request, Response.KeyMatches.class));
        long nextIndex = Math.min(matches.nextIndex(), getTreeSize());
        TreeSet<Long> pending = new TreeSet<>(matches.indexes());
        if (nextIndex <= firstIndex
                || (!pending.isEmpty() && (pending.first() < firstIndex || pending.last() >= nextIndex))) {
            throw new VerificationException("the matches do not lie between index " + firstIndex + " and " + nextIndex);
        }
        List<LogEntry> entries = new ArrayList<>();
        while (!pending.isEmpty()) {
            long index = pending.first();
            int span = (int) (pending.headSet(index + MAX_PAGE_SPAN).last() - index);
            for (LogEntry entry : readPage(session, connection, index, span * TYPICAL_ENTRY_BYTES)) {
                if (pending.remove(entry.getIndex())) {
                    if (!filter.isIndexMatch(entry)) {
                        throw new VerificationException("the entry at index " + entry.getIndex() + " does not match");
                    }
                    entries.add(entry);
                }
            }
        }
        return new Step(entries, nextIndex);
    }

    private Step filterPage(QuerySession session, NodeConnection connection, long firstIndex, LookupFilter filter)
            throws IOException, VerificationException, InterruptedException {
        List<LogEntry> page = readPage(session, connection, firstIndex, LogReader.MAX_PAGE_BYTES);
        return new Step(page.stream().filter(filter::isIndexMatch).toList(), firstIndex + page.size());
    }

    /** Returns at least the entry at {@code index}, which is below the tree size. */
    private List<LogEntry> readPage(QuerySession session, NodeConnection connection, long index, int maxBytes)
            throws IOException, VerificationException, InterruptedException {
        Response.Page page = session.await(connection.call(
                new Request.Read(new Freshness(getTreeSize(), false), index, maxBytes, false), Response.Page.class));
        return PageVerifier.verify(
                shard, shard.getVerified().verifyHead(page.head(), shard.getShard(), head), index, page.excerpt());
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
