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
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, dueNanos - nowNanos) + TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        dueNanos = nowNanos + delayNanos;
        if (delayNanos >= MIN_SLEEP_NANOS) {
            TimeUnit.NANOSECONDS.sleep(delayNanos);
        }
    }
}
