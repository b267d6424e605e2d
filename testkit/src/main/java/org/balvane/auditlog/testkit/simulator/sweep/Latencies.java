package org.balvane.auditlog.testkit.simulator.sweep;

import org.HdrHistogram.Histogram;

/** The times from the creation of entries to their receipts, in milliseconds. */
final class Latencies {
    /** Stands for a missing receipt. */
    static final long INFINITE_MILLIS = 1L << 30;

    private final Histogram histogram = new Histogram(3);

    void add(long latencyMillis, int entryCount) {
        histogram.recordValueWithCount(latencyMillis, entryCount);
    }

    long getEntryCount() {
        return histogram.getTotalCount();
    }

    /** Returns {@link #INFINITE_MILLIS} if there is no entry. */
    long getPercentile(int percent) {
        return getEntryCount() == 0 ? INFINITE_MILLIS : histogram.getValueAtPercentile(percent);
    }

    static String formatMillis(long millis) {
        return millis >= INFINITE_MILLIS ? "inf" : Long.toString(millis);
    }

    @Override
    public String toString() {
        return formatMillis(getPercentile(50)) + "/" + formatMillis(getPercentile(99));
    }
}
