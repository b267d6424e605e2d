package org.balvane.auditlog.client;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the handshakes on one event loop. Without a bound, thousands of producers that start together share the loop
 * until all their handshakes time out, and then repeat them (journal/connection-storms.md). Confined to the loop.
 */
final class DialLimiter {
    static final int MAX_DIAL_COUNT = 32;

    /** A dial counts for at most this long, so that those to a silent node do not hold back the others. */
    private static final long MAX_COUNTED_MILLIS = 250;

    private final EventLoop loop;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int dialCount;

    DialLimiter(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code task}, which may start dials, after the earlier tasks and once the count is below the limit. */
    void runWhenBelowLimit(Runnable task) {
        waitingTasks.add(task);
        runWaitingTasks();
    }

    boolean hasWaitingTasks() {
        return !waitingTasks.isEmpty();
    }

    /** Counts {@code dial}. An operation that has begun may exceed the limit, so that it ends before new ones begin. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dial's owner handles its failure.
    void countDial(CompletableFuture<?> dial) {
        dialCount++;
        CompletableFuture<Boolean> end = dial.handle((_, _) -> true);
        loop.schedule(() -> end.complete(true), MAX_COUNTED_MILLIS, TimeUnit.MILLISECONDS);
        end.thenRunAsync(
                () -> {
                    dialCount--;
                    runWaitingTasks();
                },
                loop);
    }

    private void runWaitingTasks() {
        while (dialCount < MAX_DIAL_COUNT && !waitingTasks.isEmpty()) {
            waitingTasks.remove().run();
        }
    }
}
