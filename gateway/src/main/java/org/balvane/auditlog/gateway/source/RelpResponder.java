package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.gateway.store.Position;
import org.balvane.auditlog.gateway.store.Spool;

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
                hasAcknowledgedAll = isWritable && response.isLast();
                isWritable = isWritable && tryWrite(response.text());
                lastResponseNanos = System.nanoTime();
                unsentCount.decrementAndGet();
                if (response.isLast()) {
                    connection.close();
                    return;
                }
            }
        } catch (InterruptedException | IOException _) {
            // The session has ended, and the sender repeats what was not acknowledged.
        }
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
