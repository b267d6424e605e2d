package org.balvane.auditlog.client;

/** The largest sample of the last one to two periods that had samples. */
final class WindowedMax {
    private final long periodMillis;
    private long periodEndMillis = Long.MIN_VALUE;
    private long currentMax;
    private long previousMax;

    WindowedMax(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void recordSample(long nowMillis, long value) {
        if (nowMillis >= periodEndMillis) {
            periodEndMillis = nowMillis + periodMillis;
            previousMax = currentMax;
            currentMax = 0;
        }
        currentMax = Math.max(currentMax, value);
    }

    /** Returns 0 before the first sample. */
    long getMax() {
        return Math.max(currentMax, previousMax);
    }
}
