package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * Sends the responses of one RELP session in order. A sender deletes an acknowledged message, so each waits for its receipt. That takes
 * a thread of its own, because the reading thread must notice a sender that leaves during an outage.
 */
final class RelpResponder implements AutoCloseable {
    /** A sender with a larger window is held back. */
    private static final int MAX_PENDING_COUNT = 1024;

    private record Response(String text, CompletableFuture<List<Position>> positions, boolean isLast) {}

    private final SyslogConnection connection;
    private final Spool spool;
    private final BlockingQueue<Response> pending = new LinkedBlockingQueue<>(MAX_PENDING_COUNT);
    private final Thread thread;
    private final AtomicInteger unsentCount = new AtomicInteger();
    private volatile long lastResponseNanos = System.nanoTime();
    private volatile boolean hasAcknowledgedAll;

    RelpResponder(SyslogConnection connection, Spool spool) {
        this.connection = connection;
        this.spool = spool;
        thread = Thread.startVirtualThread(this::sendResponses);
    }

    /** Sends {@code text} once {@code positions} are saved. The connection is closed after the last response. */
    void addResponse(String text, CompletableFuture<List<Position>> positions, boolean isLast)
            throws InterruptedException {
        unsentCount.incrementAndGet();
        pending.put(new Response(text, positions, isLast));
    }

    /** Returns whether the sender has closed the session, and every message before that was acknowledged. */
    boolean hasAcknowledgedAll() {
        return hasAcknowledgedAll;
    }

    /** Returns whether the sender has had every response for at least {@code duration}. */
    boolean isIdleFor(Duration duration) {
        return unsentCount.get() == 0 && System.nanoTime() - lastResponseNanos >= duration.toNanos();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void sendResponses() {
        try {
            boolean isWritable = true;
            while (true) {
                Response response = pending.take();
                if (isWritable) {
                    spool.waitUntilSaved(response.positions().join());
                }
                // The receipts of many messages arrive together, and their responses share a write.
                StringBuilder text = new StringBuilder(response.text());
                int responseCount = 1;
                for (; !response.isLast() && isSaved(pending.peek()); responseCount++) {
                    response = pending.remove();
                    text.append(response.text());
                }
                hasAcknowledgedAll = isWritable && response.isLast();
                isWritable = isWritable && tryWrite(text.toString());
                lastResponseNanos = System.nanoTime();
                unsentCount.addAndGet(-responseCount);
                if (response.isLast()) {
                    connection.close();
                    return;
                }
            }
        } catch (InterruptedException | IOException _) {
            // The session has ended, and the sender repeats what was not acknowledged.
        }
    }

    /** The last response counts as unsaved, since it needs the result of all earlier writes. */
    private boolean isSaved(@Nullable Response response) {
        return response != null
                && !response.isLast()
                && response.positions().state() == Future.State.SUCCESS
                && spool.isSaved(response.positions().resultNow());
    }

    private boolean tryWrite(String text) {
        try {
            connection.writeText(text);
            return true;
        } catch (IOException _) {
            // A stopping gateway has closed its output, and reads on. After any other failure, the next read fails too.
            return false;
        }
    }
}
