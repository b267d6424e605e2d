package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;

/** The failure state that a store's threads share. The first failure is permanent. */
final class StoreHealth {
    private final AtomicBoolean failed = new AtomicBoolean();
    private final StoreListener listener;

    interface Task {
        void run() throws IOException, InterruptedException;
    }

    StoreHealth(StoreListener listener) {
        this.listener = listener;
    }

    boolean hasFailed() {
        return failed.get();
    }

    void acknowledge(Runnable onDurable) {
        if (!failed.get()) {
            onDurable.run();
        }
    }

    /** Starts a thread in which any exception fails the store. */
    @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on the priority.
    Thread startThread(String name, int priority, Task task) {
        return Thread.ofPlatform()
                .name(name)
                .priority(priority)
                .daemon()
                .uncaughtExceptionHandler((thread, error) -> fail(new IOException(name + " failed: " + error, error)))
                .start(() -> {
                    try {
                        task.run();
                    } catch (IOException e) {
                        fail(e);
                    } catch (InterruptedException e) {
                        fail(new IOException(name + " was interrupted", e));
                    }
                });
    }

    private void fail(IOException cause) {
        if (failed.compareAndSet(false, true)) {
            listener.onFailure(cause);
        }
    }
}
