package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.Match;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.jspecify.annotations.Nullable;

/** One running lookup, whose results the pages of {@code GET /v1/lookup} take. One request at a time may read it. */
final class LookupSession {
    private static final int MAX_PAGE_BYTES = 8 << 20;
    private static final int QUEUE_CAPACITY = 32;

    /** Ends a page before a proxy or the caller times out. */
    private static final Duration MAX_PAGE_DURATION = Duration.ofSeconds(20);

    private sealed interface Result {}

    private record Found(Match match) implements Result {}

    private record Finished(LookupVerdict verdict) implements Result {}

    private record Failed(RuntimeException error) implements Result {}

    private final BlockingQueue<Result> results = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
    private final Thread thread;

    /** The matches that the caller has. */
    private LookupCursor cursor;

    /** A result that did not fit into the previous page. */
    private @Nullable Result pending;

    private boolean isFinished;

    /** Starts the lookup, and skips the matches of {@code start}. */
    LookupSession(AuditLogClient client, LookupQuery query, LookupCursor start) {
        cursor = start;
        thread = Thread.ofVirtual().start(() -> {
            try {
                results.put(runLookup(client, query, start));
            } catch (InterruptedException _) {
                // The session was cancelled, so nobody reads its results.
            }
        });
    }

    LookupCursor getCursor() {
        return cursor;
    }

    boolean isFinished() {
        return isFinished;
    }

    void cancel() {
        thread.interrupt();
    }

    /** Returns up to {@code limit} matches as JSON Lines, and a last line with the verdict or the cursor to continue from. */
    byte[] readPage(int limit) throws InterruptedException {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        long deadlineNanos = System.nanoTime() + MAX_PAGE_DURATION.toNanos();
        for (int count = 0; ; count++) {
            Result result =
                    pending != null ? pending : results.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
            pending = null;
            boolean hasRoom = count < limit && lines.size() < MAX_PAGE_BYTES;
            switch (result) {
                case Found(Match match)
                when hasRoom -> {
                    EntryFormat.JSON_LINES.writeEntry(match.metadata(), match.view(), lines);
                    cursor = cursor.addMatch(match.metadata());
                }
                case Finished(LookupVerdict verdict) -> {
                    isFinished = true;
                    return finishPage(lines, verdict.toJsonFields(), null);
                }
                case Failed(RuntimeException error) -> throw error;
                case null, default -> {
                    pending = result;
                    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                    fields.put(
                            "verdict",
                            "the search is not finished; repeat the request with the cursor in the "
                                    + LookupCursor.HEADER + " header");
                    fields.put("complete", false);
                    return finishPage(lines, fields, cursor.format());
                }
            }
        }
    }

    private static byte[] finishPage(
            ByteArrayOutputStream lines, Map<String, @Nullable Object> fields, @Nullable String cursorText) {
        fields.put("cursor", cursorText);
        lines.writeBytes(Json.formatLine(fields));
        lines.write('\n');
        return lines.toByteArray();
    }

    private Result runLookup(AuditLogClient client, LookupQuery query, LookupCursor start) throws InterruptedException {
        try {
            ResumingSink sink = new ResumingSink(LookupCursor.createStart(query, start.sessionId()), start);
            LookupVerdict verdict = client.findMatches(query, sink);
            sink.checkResumed();
            return new Finished(verdict);
        } catch (IOException | VerificationException e) {
            return new Failed(ReadEndpoints.createReadError(e));
        } catch (RuntimeException e) {
            return new Failed(e);
        }
    }

    /** Queues the matches after those of {@code start}. */
    private final class ResumingSink implements Match.Sink {
        private final LookupCursor start;
        private LookupCursor skipped;

        ResumingSink(LookupCursor empty, LookupCursor start) {
            this.start = start;
            skipped = empty;
        }

        @Override
        public void accept(Match match) throws InterruptedException {
            if (skipped.matchCount() < start.matchCount()) {
                skipped = skipped.addMatch(match.metadata());
            } else {
                checkResumed();
                results.put(new Found(match));
            }
        }

        /** Otherwise the verdict would cover matches that the caller never got. */
        void checkResumed() {
            if (!skipped.equals(start)) {
                throw new HttpError(
                        HttpResponseStatus.CONFLICT,
                        "the matches before this " + LookupCursor.HEADER
                                + " have changed; repeat the lookup without it");
            }
        }
    }
}
