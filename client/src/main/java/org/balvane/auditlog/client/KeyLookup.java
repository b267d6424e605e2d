package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries of a {@link KeyQuery} in the tree of one fresh checkpoint. Every entry returned is verified, but
 * only {@link #scanRange} proves that none is missing. Blocking, and not thread-safe.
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
    private final List<Bytes> keys;
    private final @Nullable Integer indexMember;
    private final CertifiedCheckpoint head;

    /** Matches any of {@code keys}; {@code indexMember} is the only member that may learn them, or null for any. */
    KeyLookup(
            ShardContext shard,
            KeyQuery query,
            List<Bytes> keys,
            @Nullable Integer indexMember,
            CertifiedCheckpoint head) {
        this.keys = keys;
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
    public void searchIndex(Sink sink) throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, indexMember)) {
            for (Step step = new Step(List.of(), 0); step.nextIndex() < getTreeSize(); ) {
                Step previous = step;
                step = session.run(connection -> previous.isDense()
                        ? filterPage(session, connection, previous.nextIndex())
                        : readMatches(session, connection, previous.nextIndex()));
                sink.accept(step.entries());
            }
        }
    }

    /** Reads and verifies every entry of the time range, and the two that bound it; log time never decreases. */
    public void scanRange(Sink sink) throws IOException, VerificationException, InterruptedException {
        try (LogReader reader =
                new LogReader(shard, ReadOptions.from(findProvenStart()).withCheckpoint(head))) {
            for (List<LogEntry> page = reader.readNext(); !page.isEmpty(); page = reader.readNext()) {
                sink.accept(page.stream().filter(this::isMatch).toList());
                if (page.getLast().getTimeMillis() >= query.untilMillis()) {
                    return;
                }
            }
        }
    }

    private long findProvenStart() throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, null)) {
            return session.run(connection -> {
                long start =
                        Math.min(findMatches(session, connection, 0, List.of()).startIndex(), getTreeSize());
                if (start > 0
                        && readPage(session, connection, start - 1, 0)
                                        .getFirst()
                                        .getTimeMillis()
                                >= query.sinceMillis()) {
                    throw new VerificationException("the time range starts before index " + start);
                }
                return start;
            });
        }
    }

    private Step readMatches(QuerySession session, NodeConnection connection, long firstIndex)
            throws IOException, VerificationException, InterruptedException {
        Response.KeyMatches matches = findMatches(session, connection, firstIndex, keys);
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
                    if (!isMatch(entry)) {
                        throw new VerificationException("the entry at index " + entry.getIndex() + " does not match");
                    }
                    entries.add(entry);
                }
            }
        }
        return new Step(entries, nextIndex);
    }

    private Step filterPage(QuerySession session, NodeConnection connection, long firstIndex)
            throws IOException, VerificationException, InterruptedException {
        List<LogEntry> page = readPage(session, connection, firstIndex, LogReader.MAX_PAGE_BYTES);
        return new Step(page.stream().filter(this::isMatch).toList(), firstIndex + page.size());
    }

    private Response.KeyMatches findMatches(
            QuerySession session, NodeConnection connection, long firstIndex, List<Bytes> searchedKeys)
            throws IOException, VerificationException, InterruptedException {
        return session.await(connection.call(
                new Request.FindKey(getTreeSize(), firstIndex, searchedKeys, query.sinceMillis(), query.untilMillis()),
                Response.KeyMatches.class));
    }

    /** Returns at least the entry at {@code index}, which is below the tree size. */
    private List<LogEntry> readPage(QuerySession session, NodeConnection connection, long index, int maxBytes)
            throws IOException, VerificationException, InterruptedException {
        Response.Page page = session.await(connection.call(
                new Request.Read(new Freshness(getTreeSize(), false), index, maxBytes, false), Response.Page.class));
        return PageVerifier.verify(
                shard, shard.getVerified().verifyHead(page.head(), shard.getShard(), head), index, page.excerpt());
    }

    private boolean isMatch(LogEntry entry) {
        return entry.getIndex() < getTreeSize()
                && keys.contains(entry.getLeaf().key())
                && query.containsTime(entry.getTimeMillis());
    }

    private long getTreeSize() {
        return head.checkpoint().treeSize();
    }
}
