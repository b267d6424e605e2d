package org.balvane.auditlog.transport.datagram;

/** Estimates a path's packet loss rate from the fragment counts of both sides, and detects congestion. */
final class LossEstimator {
    /** A sample above this rate means congestion, which parity would only make worse. */
    private static final double CONGESTION_LOSS_RATE = 0.12;

    private static final int SAMPLE_FRAGMENT_COUNT = 400;
    private static final double SAMPLE_WEIGHT = 0.2;

    /** A moving average never returns to 0, and would keep parity on a path that lost one packet long ago. */
    private static final double MIN_LOSS_RATE = 0.0002;

    /** The rate that the system is designed for; the first sample replaces it. */
    private double lossRate = 0.02;

    private long sampleCount;
    private boolean hasBaseline;
    private int baselineSentCount;
    private int baselineReceivedCount;

    double getLossRate() {
        return lossRate < MIN_LOSS_RATE ? 0 : lossRate;
    }

    /** Excludes the fragments sent so far, such as those lost in an outage, from the next sample. */
    void discardSample() {
        hasBaseline = false;
    }

    /** Takes the cumulative counts, modulo 2^32, as of one batch. Returns false if they show congestion. */
    boolean recordCounts(int sentCount, int receivedCount) {
        int sampleSize = sentCount - baselineSentCount;
        if (hasBaseline && sampleSize < SAMPLE_FRAGMENT_COUNT) {
            return true;
        }
        boolean isCongested = false;
        if (hasBaseline) {
            double sample = Math.clamp(1 - (double) (receivedCount - baselineReceivedCount) / sampleSize, 0, 1);
            isCongested = sample > CONGESTION_LOSS_RATE;
            if (!isCongested) {
                lossRate += (sample - lossRate) * Math.max(SAMPLE_WEIGHT, 1.0 / ++sampleCount);
            }
        }
        hasBaseline = true;
        baselineSentCount = sentCount;
        baselineReceivedCount = receivedCount;
        return !isCongested;
    }
}
