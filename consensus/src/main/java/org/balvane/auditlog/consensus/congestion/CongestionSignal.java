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
        // A deep queue drains by a small share of itself in each round.
        boolean isReduced = value < Math.max(applyLeastDecrease(previousValue), previousValue - minThreshold);
        unresponsiveRoundCount = value <= threshold ? 0 : unresponsiveRoundCount + (isReduced ? 0 : 1);
        previousValue = value;
        if (unresponsiveRoundCount == MAX_UNRESPONSIVE_ROUND_COUNT) {
            unresponsiveRoundCount = 0;
            threshold = value + minThreshold;
            return Verdict.EXTERNAL;
        }
        if (value > threshold) {
            return Verdict.CONGESTED;
        }
        double targetThreshold = Math.max(applyLeastDecrease(value) + minThreshold, value + minThreshold / 2);
        threshold = Math.min(threshold, Math.max(applyLeastDecrease(threshold), targetThreshold));
        return Verdict.CLEAR;
    }

    void setMinThreshold(double newMinThreshold) {
        threshold += newMinThreshold - minThreshold;
        minThreshold = newMinThreshold;
    }

    /** A value counts as reduced when it falls like the rate in its least decrease. The threshold falls as fast. */
    private static double applyLeastDecrease(double value) {
        return value * (1 - CongestionController.HEADROOM);
    }
}
