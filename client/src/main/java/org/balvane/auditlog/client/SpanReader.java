package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.balvane.auditlog.client.lookup.PageSource;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** Reads scattered entries of the tree of {@code head} over several connections, since each may wait for a disk or for peers. Not thread-safe. */
final class SpanReader implements AutoCloseable {
    private static final int MAX_CONNECTION_COUNT = 8;

    /** Fewer reads than this do not repay another handshake. */
    private static final int MIN_SPANS_PER_CONNECTION = 8;

    /** The indexes from {@code firstIndex} to before {@code endIndex}. */
    record Span(long firstIndex, long endIndex) {}

    interface Sink {
        /** Takes the first entries of {@code span}. No node holds the next one if {@code pruned} is set. */
        void accept(Span span, List<LogEntry> entries, @Nullable PrunedException pruned)
                throws IOException, InterruptedException;
    }

    private record Result(
            Span span, List<LogEntry> entries, @Nullable PrunedException pruned) {}

    private final ShardContext shard;
    private final CertifiedCheckpoint head;
    private final Queue<QuerySession> idleSessions = new ConcurrentLinkedQueue<>();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    SpanReader(ShardContext shard, CertifiedCheckpoint head) {
        this.shard = shard;
        this.head = head;
    }

    /** Returns at least the entry at {@code index}, which is below the tree size of {@code head}. */
    static List<LogEntry> readPage(
            ShardContext shard,
            CertifiedCheckpoint head,
            QuerySession session,
            NodeConnection connection,
            long index,
            int maxBytes)
            throws IOException, VerificationException, InterruptedException {
        Response.Page page = session.await(connection.call(
                new Request.Read(new Freshness(head.checkpoint().treeSize(), false), index, maxBytes, false),
                Response.Page.class));
        CertifiedCheckpoint pageHead = shard.getVerified().verifyHead(page.head(), shard.getShard(), head);
        List<LogEntry> entries = shard.createPageVerifier().verifyEntries(pageHead, index, page.excerpt());
        new RetiredKeyCheck(shard, session, connection).confirmPage(pageHead, entries);
        return entries;
    }

    /** Returns null if no node holds the entry. */
    @Nullable
    LogEntry readEntry(long index) throws IOException, VerificationException, InterruptedException {
        return index >= head.checkpoint().treeSize()
                ? null
                : readSpan(new Span(index, index + 1)).entries().stream()
                        .findFirst()
                        .orElse(null);
    }

    /** Passes the entries of {@code spans} to {@code sink}, in order. */
    void readSpans(List<Span> spans, Sink sink) throws IOException, VerificationException, InterruptedException {
        int windowSize = Math.clamp(spans.size() / MIN_SPANS_PER_CONNECTION, 1, MAX_CONNECTION_COUNT);
        Deque<CompletableFuture<Result>> window = new ArrayDeque<>();
        for (int startedCount = 0; startedCount < spans.size() || !window.isEmpty(); ) {
            while (startedCount < spans.size() && window.size() < windowSize) {
                window.add(startRead(spans.get(startedCount++)));
            }
            // Each request has its own timeout.
            Result result = Futures.await(window.remove(), Long.MAX_VALUE);
            sink.accept(result.span(), result.entries(), result.pruned());
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        idleSessions.forEach(QuerySession::close);
    }

    private CompletableFuture<Result> startRead(Span span) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        executor.execute(() -> {
            try {
                result.complete(readSpan(span));
            } catch (IOException | VerificationException | InterruptedException | RuntimeException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private Result readSpan(Span span) throws IOException, VerificationException, InterruptedException {
        QuerySession idle = idleSessions.poll();
        QuerySession session = idle == null ? new QuerySession(shard, null) : idle;
        List<LogEntry> entries = new ArrayList<>();
        try {
            while (span.firstIndex() + entries.size() < span.endIndex()) {
                long index = span.firstIndex() + entries.size();
                int count = (int) (span.endIndex() - index);
                List<LogEntry> page = session.run(connection -> readPage(
                        shard, head, session, connection, index, (count - 1) * PageSource.TYPICAL_ENTRY_BYTES));
                session.recordProgress(page);
                entries.addAll(page.subList(0, Math.min(count, page.size())));
            }
            return new Result(span, entries, null);
        } catch (PrunedException e) {
            return new Result(span, entries, e);
        } finally {
            idleSessions.add(session);
        }
    }
}
