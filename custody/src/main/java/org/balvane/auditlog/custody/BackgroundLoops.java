package org.balvane.auditlog.custody;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads of normal priority that each repeat a step until they are closed, and survive its failures. Thread-safe. */
public final class BackgroundLoops implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundLoops.class);
    private static final Duration ERROR_PAUSE = Duration.ofSeconds(5);

    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    public interface Step {
        void run() throws IOException, InterruptedException;
    }

    @SuppressWarnings("ThreadPriorityCheck") // A thread would otherwise inherit the raised priority of the event loop.
    public void start(String name, Step step) {
        threads.add(Thread.ofPlatform()
                .name(name)
                .daemon()
                .priority(Thread.NORM_PRIORITY)
                .start(() -> {
                    try {
                        while (!Thread.interrupted()) {
                            runStep(step);
                        }
                    } catch (InterruptedException e) {
                        LOG.debug("{} stopped", name);
                    }
                }));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runStep(Step step) throws InterruptedException {
        try {
            step.run();
        } catch (IOException | RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) {
                LOG.warn("{} failed and will continue", Thread.currentThread().getName(), e);
            }
            Thread.sleep(ERROR_PAUSE);
        }
    }
}
