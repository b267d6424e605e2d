package org.balvane.auditlog.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Runs the gateway's permanent threads. If one fails, the process ends, and the next start recovers from the disk. */
public final class Supervisor {
    public interface Task {
        void run() throws IOException, InterruptedException;
    }

    private final CompletableFuture<Void> failure = new CompletableFuture<>();

    public void start(String threadName, Task task) {
        Thread.ofPlatform()
                .name(threadName)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> failure.completeExceptionally(error))
                .start(() -> {
                    try {
                        task.run();
                    } catch (IOException | InterruptedException e) {
                        failure.completeExceptionally(e);
                    }
                });
    }

    /** Starts a thread that passes everything in {@code queue} to {@code consumer}, in batches that start at least {@code minInterval} apart. */
    public <T> void startDraining(
            String threadName, BlockingQueue<T> queue, Duration minInterval, Consumer<List<T>> consumer) {
        start(threadName, () -> {
            while (true) {
                List<T> batch = new ArrayList<>();
                batch.add(queue.take());
                long nextNanos = System.nanoTime() + minInterval.toNanos();
                queue.drainTo(batch);
                consumer.accept(batch);
                LockSupport.parkNanos(nextNanos - System.nanoTime());
            }
        });
    }

    boolean hasFailed() {
        return failure.isDone();
    }

    void awaitFailure() throws InterruptedException, ExecutionException {
        failure.get();
    }
}
