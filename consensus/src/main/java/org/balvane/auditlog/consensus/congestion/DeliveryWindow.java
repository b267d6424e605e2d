package org.balvane.auditlog.consensus.congestion;

import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.format.Limits;

/**
 * Limits the bytes in flight to the most that were recently delivered within one period. Whichever resource is the
 * slowest, its queue then holds at most that period, and the rest of an overload waits at the producers.
 */
public final class DeliveryWindow {
    /** The least that a shard keeps in flight: one bundle. */
    public static final long MIN_BYTES = Limits.MAX_SUBMITTED_BUNDLE_BYTES;

    /** Bounds the memory of the blocks in flight. */
    public static final long MAX_BYTES = 3L * Limits.MAX_PAYLOAD_BYTES;

    private final SlidingSum deliveredBytes = new SlidingSum();
    private double maxRate;
    private double previousMaxRate;
    private long rotatedMillis;

    /** A maximum is kept for one to two periods. Only deliveries expire it, so it outlasts a change of leader. */
    public void recordDelivery(long nowMillis, long byteCount, long periodMillis) {
        deliveredBytes.add(nowMillis, byteCount);
        if (nowMillis - rotatedMillis >= periodMillis) {
            rotatedMillis = nowMillis;
            previousMaxRate = maxRate;
            maxRate = 0;
        }
        maxRate = Math.max(maxRate, (double) deliveredBytes.getSince(nowMillis - periodMillis) / (double) periodMillis);
    }

    /** Keeps the maximum for one more period, since a period that includes a change of leader understates the rate. */
    void retainRate(long nowMillis) {
        rotatedMillis = nowMillis;
    }

    /** Returns the highest recent throughput, in bytes per millisecond. */
    public double getRate() {
        return Math.max(maxRate, previousMaxRate);
    }

    /** Returns the window. It exceeds the deliveries by {@code initialBytes}, so it at least doubles while nothing queues. */
    public long getBytes(long initialBytes, long periodMillis) {
        return Math.min(MAX_BYTES, initialBytes + Math.round(getRate() * (double) periodMillis));
    }
}
