package org.balvane.auditlog.storage;

import java.util.concurrent.TimeUnit;

/** Limits the rate of one thread's work by making it sleep. */
public final class Pacer {
    private static final long MIN_SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final long bytesPerSecond;
    private long dueNanos = System.nanoTime();

    public Pacer(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public void pace(long byteCount) throws InterruptedException {
        pace(byteCount, System.nanoTime());
    }

    /** The time since {@code startNanos}, which the work on {@code byteCount} bytes took, counts as part of their delay. */
    public void pace(long byteCount, long startNanos) throws InterruptedException {
        dueNanos =
                startNanos + Math.max(0, dueNanos - startNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        long delayNanos = dueNanos - System.nanoTime();
        if (delayNanos >= MIN_SLEEP_NANOS) {
            TimeUnit.NANOSECONDS.sleep(delayNanos);
        }
    }
}
