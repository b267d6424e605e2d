package org.balvane.auditlog.client;

import java.util.Arrays;

/** The value that some sample reached in each of the last periods that had samples. Jitter raises it, and one outlier does not. */
final class RecurringMax {
    /** One burst of outliers can span two periods. */
    private static final int PERIOD_COUNT = 3;

    private final long periodMillis;
    private final long[] completedMaxima = new long[PERIOD_COUNT];
    private int oldestIndex;
    private long periodEndMillis = Long.MIN_VALUE;
    private long currentMax;

    RecurringMax(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void recordSample(long nowMillis, long value) {
        if (nowMillis >= periodEndMillis) {
            periodEndMillis = nowMillis + periodMillis;
            completedMaxima[oldestIndex] = currentMax;
            oldestIndex = (oldestIndex + 1) % PERIOD_COUNT;
            currentMax = 0;
        }
        currentMax = Math.max(currentMax, value);
    }

    /** Returns 0 until {@link #PERIOD_COUNT} periods are complete. */
    long getValue() {
        return Arrays.stream(completedMaxima).min().orElseThrow();
    }
}
