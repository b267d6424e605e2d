package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import org.balvane.auditlog.client.lookup.PageSource;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Reads the entries that the nodes' unverified indexes name, in the tree of one checkpoint. Blocking, and not thread-safe. */
final class IndexSearch {
    /** Each match retains its whole page until the sink has it. */
    private static final int MAX_STEP_BYTES = 12 << 20;

    private record Step(List<LogEntry> entries, long nextIndex) {
        /** Where at least one entry in 8 matches, reading whole pages is faster than asking the index. */
        boolean isDense() {
            return entries.size() >= Response.KeyMatches.MAX_INDEX_COUNT
                    && nextIndex - entries.getFirst().getIndex() <= 8L * entries.size();
        }
    }

    private final ShardContext shard;
    private final CertifiedCheckpoint head;
    private final ShardSearch search;
    private final List<Bytes> storedKeys;
    private final Set<Bytes> storedKeySet;
    private final long untilMillis;

    /** Whether the reader holds a tag secret, which makes the keys confidential. */
    private final boolean hasTags;

    IndexSearch(ShardContext shard, CertifiedCheckpoint head, ShardSearch search, boolean hasTags) {
        this.shard = shard;
        this.head = head;
        this.search = search;
        this.hasTags = hasTags;
        storedKeys = search.listStoredKeys();
        storedKeySet = Set.copyOf(storedKeys);
        untilMillis = search.getQuery().savePeriod().getUntilMillis();
    }

    /** Asks the indexes of f+1 nodes or, with tags, only that of the client's own member. Without {@code mayAskIndex} it compares the key of every entry instead. */
    void searchIndex(RangeStart start, boolean mayAskIndex)
            throws IOException, VerificationException, InterruptedException {
        try (QuerySession session =
                        new QuerySession(shard, hasTags ? shard.getSelector().getHome() : null);
                QuerySession anyNode = new QuerySession(shard, null)) {
            for (Step step = new Step(List.of(), start.index()); step.nextIndex() < getTreeSize(); ) {
                boolean readsPage = !mayAskIndex || step.isDense();
                Request.FindKey request = new Request.FindKey(
                        getTreeSize(), step.nextIndex(), storedKeys, start.minLogTimeMillis(), untilMillis);
                step = readsPage
                        ? filterPage(anyNode, request.firstIndex())
                        : session.run(connection -> readMatches(session, connection, anyNode, request));
                if (!readsPage) {
                    session.recordProgress((step.nextIndex() - request.firstIndex()) * LogExcerpt.MIN_ENTRY_COST_BYTES);
                }
                search.addCandidates(step.entries());
            }
        }
    }

    /** Returns whether an honest index names {@code entry}. */
    private boolean isIndexMatch(LogEntry entry) {
        return search.isInRange(entry.getIndex(), entry.getTimeMillis())
                && storedKeySet.contains(entry.getLeaf().key());
    }

    /** What the node of {@code connection} lacks is read through {@code anyNode}, which never carries the key. */
    private Step readMatches(
            QuerySession session, NodeConnection connection, QuerySession anyNode, Request.FindKey request)
            throws IOException, VerificationException, InterruptedException {
        Response.KeyMatches matches;
        try {
            matches = fetchMatches(session, connection, request);
        } catch (RefusedException e) {
            requireMissingHistory(e);
            if (!hasTags) {
                throw e;
            }
            return filterPage(anyNode, request.firstIndex());
        }
        long nextIndex = Math.min(matches.nextIndex(), getTreeSize());
        if (nextIndex <= request.firstIndex()
                || matches.indexes().stream().anyMatch(index -> index < request.firstIndex() || index >= nextIndex)) {
            throw new VerificationException(
                    "the matches do not lie between index " + request.firstIndex() + " and " + nextIndex);
        }
        PageSource nodePages = (index, maxBytes) -> readPage(session, connection, index, maxBytes);
        if (!hasTags && !IndexCheck.confirmMatches(shard, request, matches, nodePages, this::isIndexMatch, false)) {
            try {
                return filterPage(anyNode, request.firstIndex());
            } catch (PrunedException e) {
                // The nodes that lack the index may only have answered first.
                if (!IndexCheck.confirmMatches(shard, request, matches, nodePages, this::isIndexMatch, true)) {
                    throw e;
                }
            }
        }
        NavigableSet<Long> pending = new TreeSet<>(matches.indexes());
        PageSource pages = (index, maxBytes) -> {
            try {
                return checkMatches(nodePages.readPage(index, maxBytes), pending);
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

    private List<LogEntry> checkMatches(List<LogEntry> page, Set<Long> indexes) throws VerificationException {
        for (LogEntry entry : page) {
            if (indexes.contains(entry.getIndex()) && !isIndexMatch(entry)) {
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

    private Step filterPage(QuerySession session, long index)
            throws IOException, VerificationException, InterruptedException {
        List<LogEntry> page = session.run(connection -> readPage(session, connection, index, LogReader.MAX_PAGE_BYTES));
        session.recordProgress(page);
        return new Step(
                page.stream().filter(this::isIndexMatch).toList(),
                page.getLast().getTimeMillis() >= untilMillis
                        ? getTreeSize()
                        : Math.min(index + page.size(), getTreeSize()));
    }

    /** Returns at least the entry at {@code index}, which is below the tree size. */
    private List<LogEntry> readPage(QuerySession session, NodeConnection connection, long index, int maxBytes)
            throws IOException, VerificationException, InterruptedException {
        return SpanReader.readPage(shard, head, session, connection, index, maxBytes);
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
