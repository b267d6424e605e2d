package org.balvane.auditlog.transport.datagram;

/**
 * Estimates a path's rate of independent packet loss from the fragment counts of both sides, and detects congestion. A
 * burst, as when a descheduled receiver's socket buffer overflows, is neither: parity cannot repair it, and it ends by
 * itself.
 */
final class LossEstimator {
    /** On a saturated link, consecutive samples above this rate mean congestion, which parity would only make worse. */
    private static final double CONGESTION_LOSS_RATE = 0.12;

    /** Otherwise parity repairs up to this rate, under which TCP would stall. */
    private static final double REPAIRABLE_LOSS_RATE = 0.25;

    private static final int CONGESTION_SAMPLE_COUNT = 3;
    private static final int SAMPLE_FRAGMENT_COUNT = 400;
    private static final double SAMPLE_WEIGHT = 0.2;

    /** At 2% independent loss, this many batches in a row are lost less than once in 100,000. */
    private static final int BURST_BATCH_COUNT = 3;

    /** A moving average never returns to 0, and would keep parity on a path that lost one packet long ago. */
    private static final double MIN_LOSS_RATE = 0.0002;

    /** The rate that the system is designed for; the first sample replaces it. */
    private double lossRate = 0.02;

    private long sampleCount;
    private int congestedSampleCount;
    private int consecutiveLostCount;
    private boolean sampleHasBurst;
    private boolean isSaturated;
    private boolean hasBaseline;
    private int baselineSentCount;
    private int baselineReceivedCount;

    double getLossRate() {
        return lossRate < MIN_LOSS_RATE ? 0 : lossRate;
    }

    void setSaturated(boolean newIsSaturated) {
        isSaturated = newIsSaturated;
    }

    /** Excludes the fragments sent so far, such as those lost in an outage, from the next sample. */
    void discardSample() {
        hasBaseline = false;
    }

    /** Takes the outcome of each batch, in the order of sending. */
    void recordBatch(boolean isLost) {
        consecutiveLostCount = isLost ? consecutiveLostCount + 1 : 0;
        sampleHasBurst |= consecutiveLostCount >= BURST_BATCH_COUNT;
    }

    /** Takes the cumulative counts, modulo 2^32, as of one batch. Returns false if they show congestion. */
    boolean recordCounts(int sentCount, int receivedCount) {
        int sampleSize = sentCount - baselineSentCount;
        if (hasBaseline && sampleSize < SAMPLE_FRAGMENT_COUNT) {
            return true;
        }
        if (hasBaseline) {
            recordSample(Math.clamp(1 - (double) (receivedCount - baselineReceivedCount) / sampleSize, 0, 1));
        }
        hasBaseline = true;
        sampleHasBurst = false;
        baselineSentCount = sentCount;
        baselineReceivedCount = receivedCount;
        if (congestedSampleCount < CONGESTION_SAMPLE_COUNT) {
            return true;
        }
        congestedSampleCount = 0;
        return false;
    }

    private void recordSample(double sample) {
        boolean isCongested = sample > (isSaturated ? CONGESTION_LOSS_RATE : REPAIRABLE_LOSS_RATE);
        congestedSampleCount = isCongested ? congestedSampleCount + 1 : 0;
        if (!isCongested && !sampleHasBurst) {
            lossRate += (sample - lossRate) * Math.max(SAMPLE_WEIGHT, 1.0 / ++sampleCount);
        }
    }
}
