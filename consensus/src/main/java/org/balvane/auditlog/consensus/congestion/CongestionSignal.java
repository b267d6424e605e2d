package org.balvane.auditlog.consensus.congestion;

/**
 * Judges one sign of congestion, a delay or a loss rate, against a threshold. If slowing down does not reduce it, its
 * cause is external: another flow that keeps a buffer full, a new route, or a bad line. The threshold then rises above
 * it, so that this node does not starve, and falls again when the cause is gone.
 */
final class CongestionSignal {
    enum Verdict {
        CLEAR,
        CONGESTED,
        /** The congestion of the last rounds was not this node's. */
        EXTERNAL
    }

    private static final int MAX_UNRESPONSIVE_ROUND_COUNT = 4;

    /** A value counts as reduced when it is below this share of the previous one. The threshold falls as fast. */
    private static final double DECAY = 0.9;

    private double minThreshold;
    private double threshold;
    private double previousValue;
    private int unresponsiveRoundCount;

    CongestionSignal(double minThreshold) {
        this.minThreshold = minThreshold;
        this.threshold = minThreshold;
    }

    double getThreshold() {
        return threshold;
    }

    Verdict update(double value) {
        unresponsiveRoundCount =
                value <= threshold ? 0 : unresponsiveRoundCount + (value >= DECAY * previousValue ? 1 : 0);
        previousValue = value;
        if (unresponsiveRoundCount == MAX_UNRESPONSIVE_ROUND_COUNT) {
            unresponsiveRoundCount = 0;
            threshold = value + minThreshold;
            return Verdict.EXTERNAL;
        }
        if (value > threshold) {
            return Verdict.CONGESTED;
        }
        threshold = Math.min(threshold, Math.max(DECAY * threshold, DECAY * value + minThreshold));
        return Verdict.CLEAR;
    }

    /** Returns whether the value has stayed above the threshold, without falling, after two decreases. */
    boolean isPersistent() {
        return unresponsiveRoundCount > 2;
    }

    void setMinThreshold(double newMinThreshold) {
        threshold += newMinThreshold - minThreshold;
        minThreshold = newMinThreshold;
    }
}
