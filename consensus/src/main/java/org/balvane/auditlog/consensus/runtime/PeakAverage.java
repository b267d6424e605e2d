package org.balvane.auditlog.consensus.runtime;

/** A moving average that rises to a larger sample at once, so that a timeout based on it is never short for long. */
public final class PeakAverage {
    private static final double SAMPLE_WEIGHT = 0.25;

    private double average;

    public void add(long sample) {
        average = Math.max((double) sample, average + SAMPLE_WEIGHT * (sample - average));
    }

    public long get() {
        return Math.round(average);
    }
}
