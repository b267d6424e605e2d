package org.balvane.auditlog.client;

import java.util.concurrent.atomic.LongAdder;

/**
 * Limits a queue of entries to what its shard saves in time, once entries have arrived faster than receipts for several periods
 * in a row. Only a receipt ends a period, so a stall is one period. The count starts again after the first stall, so neither its backlog nor
 * a burst causes a refusal (journal/admission-by-drain-time.md, journal/restarts-under-load.md). Thread-safe.
 */
public final class AdmissionLimit {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private static final long MIN_PERIOD_MILLIS = 500;
    private static final int OVERLOADED_PERIOD_COUNT = 3;

    /** A period of this length had no receipt for at least {@link #MIN_PERIOD_MILLIS}. */
    private static final long STALLED_PERIOD_MILLIS = 2 * MIN_PERIOD_MILLIS;
    /** How long an entry may wait for the send window, which adds about as much again. */
    private static final long MAX_DRAIN_MILLIS = 1000;
    /** No limit begins while a new entry would get its receipt within this time. */
    private static final long TOLERATED_WAIT_MILLIS = 2000;
    /** The limit ends when the unsent entries drain within this time. */
    private static final long RECOVERED_DRAIN_MILLIS = MAX_DRAIN_MILLIS / 4;

    private final LongAdder offeredBytes = new LongAdder();
    private volatile long limitBytes = UNLIMITED;

    // Guarded by this.
    private long periodStartMillis;
    private long savedBytes;
    private int growingPeriodCount;
    private boolean hasStalledWhileGrowing;
    private double previousMillisPerByte;

    public AdmissionLimit() {
        this(Futures.getTimeMillis());
    }

    AdmissionLimit(long nowMillis) {
        periodStartMillis = nowMillis;
    }

    /** Counts entries whether the queue takes or refuses them. */
    public void recordOffered(long byteCount) {
        offeredBytes.add(byteCount);
    }

    /** Takes receipts for {@code byteCount}, after which the queue holds {@code queuedBytes}, of which {@code sentBytes} are sent. No limit begins while the shard {@code isWarmingUp}. */
    synchronized void recordSaved(
            long nowMillis, long byteCount, long queuedBytes, long sentBytes, boolean isWarmingUp) {
        savedBytes += byteCount;
        long periodMillis = nowMillis - periodStartMillis;
        if (queuedBytes == 0) {
            limitBytes = UNLIMITED;
        }
        if (periodMillis < MIN_PERIOD_MILLIS) {
            return;
        }
        countPeriod(
                offeredBytes.sumThenReset() > savedBytes && queuedBytes > 0 && !isWarmingUp,
                periodMillis >= STALLED_PERIOD_MILLIS);
        double millisPerByte = (double) periodMillis / Math.max(1, savedBytes);
        // A paused process gets its receipts in bursts, so one period can understate the rate.
        double leastMillisPerByte = Math.min(millisPerByte, previousMillisPerByte);
        previousMillisPerByte = millisPerByte;
        long unsentBytes = queuedBytes - sentBytes;
        boolean isOverloaded = limitBytes == UNLIMITED
                ? growingPeriodCount >= OVERLOADED_PERIOD_COUNT
                        && unsentBytes * leastMillisPerByte > MAX_DRAIN_MILLIS
                        && queuedBytes * leastMillisPerByte > TOLERATED_WAIT_MILLIS
                : unsentBytes * millisPerByte > RECOVERED_DRAIN_MILLIS;
        limitBytes = isOverloaded ? sentBytes + savedBytes * MAX_DRAIN_MILLIS / periodMillis : UNLIMITED;
        periodStartMillis = nowMillis;
        savedBytes = 0;
    }

    /** Further stalls count while the queue keeps growing, because an overloaded shard may give all its receipts in rare bursts. */
    private void countPeriod(boolean isGrowing, boolean isStalled) {
        boolean isFirstStall = isStalled && !hasStalledWhileGrowing;
        growingPeriodCount = isGrowing && !isFirstStall ? growingPeriodCount + 1 : 0;
        hasStalledWhileGrowing = isGrowing && (hasStalledWhileGrowing || isStalled);
    }

    /** Returns how many bytes the queue may hold, or {@link #UNLIMITED}. */
    public long getLimitBytes() {
        return limitBytes;
    }
}
