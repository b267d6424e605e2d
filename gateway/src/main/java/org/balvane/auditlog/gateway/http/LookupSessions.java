package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.jspecify.annotations.Nullable;

/** Serves {@code GET /v1/lookup}. A lookup keeps running between its pages, since a scan can outlast a request. Thread-safe. */
final class LookupSessions {
    /** Each may hold about 200 MiB. */
    private static final int MAX_SESSION_COUNT = 4;

    /** How long a lookup waits for its next request. After that, its cursor starts it again. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    /** How long a new lookup waits for a running one to end, before it displaces one that waits for a request. */
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(5);

    /** {@code startNanos} tells two waits apart between which a page had no match. */
    private record IdleSession(LookupSession session, long startNanos) {}

    private final AuditLogClient client;
    private final Semaphore permits = new Semaphore(MAX_SESSION_COUNT, true);

    /** The sessions between two requests, oldest first. Each holds a permit. */
    private final SequencedMap<LookupCursor, IdleSession> idleSessions = new LinkedHashMap<>();

    LookupSessions(AuditLogClient client) {
        this.client = client;
    }

    Reply readPage(Call call, int limit) throws InterruptedException {
        LookupQuery query = LookupRequest.parseQuery(call);
        String cursorText = call.headers().get(LookupCursor.HEADER);
        LookupCursor cursor =
                cursorText == null ? LookupCursor.createStart(query, 0) : LookupCursor.parse(cursorText, query);
        LookupSession session = takeIdleSession(cursor);
        if (session == null) {
            acquirePermit();
            session = new LookupSession(
                    client,
                    query,
                    cursor.withSessionId(ThreadLocalRandom.current().nextLong(1, 1L << 62)));
        }
        boolean continues = false;
        try {
            byte[] page = session.readPage(limit);
            continues = !session.isFinished();
            // Unlike writeTo, transferTo writes in parts, by which a stalled caller is noticed.
            return Reply.createStreamed(Reply.NDJSON, new ByteArrayInputStream(page)::transferTo);
        } finally {
            if (continues) {
                addIdleSession(session);
            } else {
                endSession(session);
            }
        }
    }

    private void acquirePermit() throws InterruptedException {
        if (permits.tryAcquire(ADMISSION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            return;
        }
        synchronized (this) {
            if (idleSessions.isEmpty()) {
                throw new HttpError(
                        HttpResponseStatus.TOO_MANY_REQUESTS, MAX_SESSION_COUNT + " other lookups are running");
            }
            // The new lookup takes over its permit.
            idleSessions.pollFirstEntry().getValue().session().cancel();
        }
    }

    private synchronized @Nullable LookupSession takeIdleSession(LookupCursor cursor) {
        IdleSession idle = idleSessions.remove(cursor);
        return idle == null ? null : idle.session();
    }

    private synchronized void addIdleSession(LookupSession session) {
        LookupCursor cursor = session.getCursor();
        IdleSession idle = new IdleSession(session, System.nanoTime());
        idleSessions.put(cursor, idle);
        CompletableFuture.delayedExecutor(IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .execute(() -> expireSession(cursor, idle));
    }

    private synchronized void expireSession(LookupCursor cursor, IdleSession idle) {
        if (idleSessions.remove(cursor, idle)) {
            endSession(idle.session());
        }
    }

    private void endSession(LookupSession session) {
        session.cancel();
        permits.release();
    }
}
