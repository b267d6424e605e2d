package org.balvane.auditlog.testkit.faults.network;

/** One direction of a link: a first-in, first-out queue that drains at a fixed rate and drops at its tail. */
final class RateLimiter {
    static final long DROPPED = Long.MIN_VALUE;
    private static final long MAX_QUEUE_NANOS = 100_000_000;

    private long idleAtNanos = System.nanoTime();

    /** Returns the time at which a packet that arrives at {@code nowNanos} leaves the queue, or {@link #DROPPED}. */
    synchronized long enqueue(long nowNanos, int byteCount, double megabitsPerSecond) {
        if (idleAtNanos - nowNanos > MAX_QUEUE_NANOS) {
            return DROPPED;
        }
        idleAtNanos = Math.max(idleAtNanos, nowNanos) + (long) (byteCount * 8_000L / megabitsPerSecond);
        return idleAtNanos;
    }
}
