package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupCursor;
import org.balvane.auditlog.client.lookup.LookupFilter;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.PageSource;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of a {@link KeyQuery} in the tree of one fresh checkpoint. Every entry returned is verified, but
 * only the verdict of {@link #scanRange} can prove that none is missing. Blocking, and not thread-safe.
 */
public final class KeyLookup {

    /** Each match retains its whole page until the sink has it. */
    private static final int MAX_STEP_BYTES = 12 << 20;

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
    private final List<Bytes> homeKeys;
    private final CertifiedCheckpoint head;
    private LookupCursor firstCursor = LookupCursor.START;
    private @Nullable LookupFilter runningFilter;
    private long searchedSize;

    /** {@code homeKeys} are the stored keys that the client's own member may learn; an auditor has none. */
    KeyLookup(ShardContext shard, KeyQuery query, KeyMatcher matcher, List<Bytes> homeKeys, CertifiedCheckpoint head) {
        this.matcher = matcher;
        this.homeKeys = homeKeys;
        this.shard = shard;
        this.query = query;
        this.head = head;
    }

    /** Returns the checkpoint whose tree is searched. */
    public Checkpoint getCheckpoint() {
        return head.checkpoint();
    }

    /** Returns this lookup with the sealing keys of {@code other}, which may be those of several members. */
    public KeyLookup withMatcher(KeyMatcher other) {
        return new KeyLookup(shard, query, other, homeKeys, head);
    }

    /** Makes the next search continue one of the same query and method. Its verdict covers both. */
    public void resumeFrom(LookupCursor cursor) {
        firstCursor = cursor;
    }

    /** Returns the cursor of the running search at {@link #getSearchedSize}, or at a match that its sink is being passed. */
    public LookupCursor getCursor(long index) {
        return Objects.requireNonNull(runningFilter).getCursor(index);
    }

    /** Returns the index before which the running search has passed every match to its sink, counting a call in progress. */
    public long getSearchedSize() {
        return searchedSize;
    }

    /**
     * Asks the indexes of f+1 nodes. With the client's own tag it asks only its member's node, which can omit matches. No node may
     * learn another member's tag, so with one it reads the whole range.
     */
    public LookupVerdict searchIndex(Sink sink) throws IOException, VerificationException, InterruptedException {
        RangeStart start = findRangeStart();
        LookupFilter filter = startFilter(start, LookupVerdict.Method.INDEX);
        boolean hasTags = matcher.getTagCount() > 0;
        boolean canUseIndex = !hasTags || homeKeys.containsAll(matcher.getStoredKeys());
        try (QuerySession session =
                        new QuerySession(shard, hasTags ? shard.getSelector().getHome() : null);
                QuerySession anyNode = new QuerySession(shard, null)) {
            for (Step step = new Step(List.of(), start.index()); step.nextIndex() < getTreeSize(); ) {
                boolean readsPage = !canUseIndex || step.isDense();
                Request.FindKey request = new Request.FindKey(
                        getTreeSize(),
                        step.nextIndex(),
                        matcher.getStoredKeys(),
                        start.minLogTimeMillis(),
                        query.untilMillis());
                step = readsPage
                        ? filterPage(anyNode, request.firstIndex(), filter)
                        : session.run(connection -> readMatches(session, connection, anyNode, request, filter));
                searchedSize = step.nextIndex();
                if (!readsPage) {
                    session.recordProgress((searchedSize - request.firstIndex()) * LogExcerpt.MIN_ENTRY_COST_BYTES);
                }
                sink.accept(filter.selectMatches(step.entries()));
            }
        }
        return filter.getVerdict();
    }

    /** Verifies every entry of the time range, and opens the sealed ones that the client has an identity for. */
    public LookupVerdict scanRange(Sink sink) throws IOException, VerificationException, InterruptedException {
        RangeStart start = findRangeStart();
        LookupFilter filter = startFilter(start, LookupVerdict.Method.SCAN);
        try (LogReader reader =
                new LogReader(shard, ReadOptions.from(start.index()).withCheckpoint(head))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                searchedSize = Math.min(page.getLast().getIndex() + 1, getTreeSize());
                sink.accept(filter.selectMatches(page));
                if (page.getLast().getTimeMillis() >= query.untilMillis()) {
                    break;
                }
            }
        }
        return filter.getVerdict();
    }

    /**
     * Returns the first index under the query's key, at any time, that {@code member} appended on a reserved stream other than as one of
     * {@code excludedProducers}. It reads no entry, so it works after pruning. It asks the same nodes as {@link #searchIndex}, and
     * the result has no proof.
     *
     * @throws PrunedException if those nodes lack a part of the index
     */
    public OptionalLong findReservedStreamMatch(int member, List<ProducerId> excludedProducers)
            throws IOException, VerificationException, InterruptedException {
        boolean hasTags = matcher.getTagCount() > 0;
        if (hasTags && !homeKeys.containsAll(matcher.getStoredKeys())) {
            throw new PrunedException("no node may search its index for the tag of another member");
        }
        return new ReservedStreamSearch(shard, getTreeSize(), member, excludedProducers, hasTags)
                .findFirstIndex(matcher.getStoredKeys());
    }

    private LookupFilter startFilter(RangeStart start, LookupVerdict.Method method) {
        runningFilter = new LookupFilter(query, matcher, start, getCheckpoint(), method);
        runningFilter.restoreCounts(firstCursor);
        return runningFilter;
    }

    private RangeStart findRangeStart() throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, null)) {
            RangeStart start = RangeStart.find(
                    timeMillis -> session.run(connection -> fetchLastHeaderBefore(session, connection, timeMillis))
                            .orElse(null),
                    query.sinceMillis());
            return new RangeStart(Math.max(start.index(), firstCursor.nextIndex()), start.minLogTimeMillis());
        }
    }

    private Optional<BlockHeader> fetchLastHeaderBefore(
            QuerySession session, NodeConnection connection, long timeMillis)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.FindTime(getTreeSize(), timeMillis);
        PageVerifier verifier = shard.createPageVerifier();
        CertifiedRange range = session.await(connection.call(request, Response.TimeBoundary.class))
                .headers();
        Optional<BlockHeader> header = verifier.verifyTimeBoundary(range, timeMillis, getCheckpoint());
        if (header.isPresent()) {
            new RetiredKeyCheck(shard, session, connection)
                    .confirmHeaders(
                            range,
                            RetiredKeyCheck.createQuestion(
                                    "the last header before log time " + timeMillis,
                                    request,
                                    Response.TimeBoundary.class,
                                    other -> verifier.verifyTimeBoundary(other.headers(), timeMillis, getCheckpoint())
                                            .equals(header)));
        }
        return header;
    }

    /** What the node of {@code connection} lacks is read through {@code anyNode}, which never carries the key. */
    private Step readMatches(
            QuerySession session,
            NodeConnection connection,
            QuerySession anyNode,
            Request.FindKey request,
            LookupFilter filter)
            throws IOException, VerificationException, InterruptedException {
        Response.KeyMatches matches;
        try {
            matches = fetchMatches(session, connection, request);
        } catch (RefusedException e) {
            requireMissingHistory(e);
            if (matcher.getTagCount() == 0) {
                throw e;
            }
            return filterPage(anyNode, request.firstIndex(), filter);
        }
        long nextIndex = Math.min(matches.nextIndex(), getTreeSize());
        if (nextIndex <= request.firstIndex()
                || matches.indexes().stream().anyMatch(index -> index < request.firstIndex() || index >= nextIndex)) {
            throw new VerificationException(
                    "the matches do not lie between index " + request.firstIndex() + " and " + nextIndex);
        }
        PageSource nodePages = (index, maxBytes) -> readPage(session, connection, index, maxBytes);
        if (matcher.getTagCount() == 0
                && !IndexCheck.confirmMatches(shard, request, matches, nodePages, filter::isIndexMatch, false)) {
            try {
                return filterPage(anyNode, request.firstIndex(), filter);
            } catch (PrunedException e) {
                // The nodes that lack the index may only have answered first.
                if (!IndexCheck.confirmMatches(shard, request, matches, nodePages, filter::isIndexMatch, true)) {
                    throw e;
                }
            }
        }
        NavigableSet<Long> pending = new TreeSet<>(matches.indexes());
        PageSource pages = (index, maxBytes) -> {
            try {
                return checkMatches(nodePages.readPage(index, maxBytes), pending, filter);
            } catch (RefusedException e) {
                // Of a pruned entry the node knows only the key's checksum, so a mismatch is no lie.
                requireMissingHistory(e);
                return anyNode.run(other -> readPage(anyNode, other, index, maxBytes));
            }
        };
        List<LogEntry> entries = new ArrayList<>();
        for (long byteCount = 0; !pending.isEmpty() && byteCount < MAX_STEP_BYTES; ) {
            for (LogEntry entry : pages.readFirstPage(pending)) {
                byteCount += entry.getData().length();
                if (pending.remove(entry.getIndex())) {
                    entries.add(entry);
                }
            }
        }
        return new Step(entries, pending.isEmpty() ? nextIndex : pending.first());
    }

    /** Splits the keys of {@code request} among as many requests as they need, and merges the answers as far as all reach. */
    private static Response.KeyMatches fetchMatches(
            QuerySession session, NodeConnection connection, Request.FindKey request)
            throws IOException, VerificationException, InterruptedException {
        TreeSet<Long> indexes = new TreeSet<>();
        long nextIndex = Long.MAX_VALUE;
        for (List<Bytes> keys : request.keys().stream()
                .gather(Gatherers.windowFixed(Request.FindKey.MAX_KEY_COUNT))
                .toList()) {
            Response.KeyMatches matches = session.await(connection.call(
                    new Request.FindKey(
                            request.treeSize(),
                            request.firstIndex(),
                            keys,
                            request.sinceMillis(),
                            request.untilMillis()),
                    Response.KeyMatches.class));
            indexes.addAll(matches.indexes());
            nextIndex = Math.min(nextIndex, matches.nextIndex());
            if (matches.indexes().stream().anyMatch(index -> index >= matches.nextIndex())) {
                throw new VerificationException("a match lies at or after the next index " + matches.nextIndex());
            }
        }
        return new Response.KeyMatches(request.firstIndex(), List.copyOf(indexes.headSet(nextIndex)), nextIndex);
    }

    private static List<LogEntry> checkMatches(List<LogEntry> page, Set<Long> indexes, LookupFilter filter)
            throws VerificationException {
        for (LogEntry entry : page) {
            if (indexes.contains(entry.getIndex()) && !filter.isIndexMatch(entry)) {
                throw new VerificationException("the entry at index " + entry.getIndex() + " does not match");
            }
        }
        return page;
    }

    private static void requireMissingHistory(RefusedException refusal) throws RefusedException {
        if (!refusal.isHistoryMissing()) {
            throw refusal;
        }
    }

    private Step filterPage(QuerySession session, long index, LookupFilter filter)
            throws IOException, VerificationException, InterruptedException {
        List<LogEntry> page = session.run(connection -> readPage(session, connection, index, LogReader.MAX_PAGE_BYTES));
        session.recordProgress(page);
        return new Step(
                page.stream().filter(filter::isIndexMatch).toList(),
                page.getLast().getTimeMillis() >= query.untilMillis()
                        ? getTreeSize()
                        : Math.min(index + page.size(), getTreeSize()));
    }

    /** Returns at least the entry at {@code index}, which is below the tree size. */
    private List<LogEntry> readPage(QuerySession session, NodeConnection connection, long index, int maxBytes)
            throws IOException, VerificationException, InterruptedException {
        Response.Page page = session.await(connection.call(
                new Request.Read(new Freshness(getTreeSize(), false), index, maxBytes, false), Response.Page.class));
        CertifiedCheckpoint pageHead = shard.getVerified().verifyHead(page.head(), shard.getShard(), head);
        List<LogEntry> entries = shard.createPageVerifier().verifyEntries(pageHead, index, page.excerpt());
        new RetiredKeyCheck(shard, session, connection).confirmPage(pageHead, entries);
        return entries;
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
