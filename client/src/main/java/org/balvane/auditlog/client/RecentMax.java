package org.balvane.auditlog.client;

/** The highest sample of the last one to two periods. Only samples end a period, so the value outlasts an outage. */
final class RecentMax {
    private long periodStartMillis;
    private long previousMax;
    private long currentMax;

    void recordSample(long nowMillis, long value, long periodMillis) {
        if (nowMillis - periodStartMillis >= periodMillis) {
            periodStartMillis = nowMillis;
            previousMax = currentMax;
            currentMax = 0;
        }
        currentMax = Math.max(currentMax, value);
    }

    long getValue() {
        return Math.max(previousMax, currentMax);
    }
}
