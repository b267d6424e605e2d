package org.balvane.auditlog.consensus.congestion;

import org.balvane.auditlog.consensus.progress.PathSample;

/**
 * Recognizes a line that drops packets at any send rate (journal/loss-bursts-depose-healthy-leader.md). A full buffer
 * stops dropping once the rate is below the deliveries, so loss that outlasts such a decrease has another cause. While it
 * does not rise, that loss and the delay that came with it are no congestion.
 */
final class RandomLossDetector {
    private enum State {
        IDLE,
        /** The rate has fallen, and too few packets have been reported since. */
        TESTING,
        CONFIRMED
    }

    /** Parity does not repair a higher loss rate. */
    private static final double MAX_LOSS_RATE = 0.35;

    /** A test ends once this many packets show no significant loss, or after {@link #MAX_TEST_ROUND_COUNT}. */
    private static final int TEST_PACKET_COUNT = 400;

    private static final int MAX_TEST_ROUND_COUNT = 6;

    /** A bottleneck can pass for random loss, so a decrease tests the loss again after this many rounds. */
    private static final int MAX_CONFIRMED_ROUND_COUNT = 32;

    /** The estimate covers about this many packets. */
    private static final int WINDOW_PACKET_COUNT = 1000;

    private State state = State.IDLE;
    private int remainingRoundCount;
    private double lossRate;
    private long packetCount;
    private long queueMillis;
    private double testedDeliveryRate;

    /** Starts a test with a decrease that {@code sample} has caused. Returns false if it is part of an earlier one. */
    boolean startTest(PathSample sample) {
        if (state != State.IDLE || sample.lossRate() > MAX_LOSS_RATE) {
            return false;
        }
        state = State.TESTING;
        remainingRoundCount = MAX_TEST_ROUND_COUNT;
        testedDeliveryRate = sample.deliveryRate();
        packetCount = 0;
        lossRate = 0;
        return true;
    }

    boolean isTesting() {
        return state == State.TESTING;
    }

    /** Takes the sample of a round at {@code sendRate}, and returns whether it ends a test with random loss. */
    boolean recordRound(PathSample sample, double sendRate) {
        if (state != State.IDLE && remainingRoundCount-- == 0) {
            state = State.IDLE;
        }
        if (state == State.CONFIRMED) {
            followLossRate(sample);
        } else if (state == State.TESTING) {
            continueTest(sample, sendRate);
            return state == State.CONFIRMED;
        }
        return false;
    }

    /** Returns the rate of the random loss, or 0 if there is none. */
    double getLossRate() {
        return state == State.CONFIRMED ? lossRate : 0;
    }

    /** Returns the last recorded {@code sample} without what random loss explains. */
    PathSample subtractRandomLoss(PathSample sample) {
        return state == State.CONFIRMED
                ? new PathSample(
                        Math.max(0, sample.queueMillis() - queueMillis),
                        0,
                        0,
                        sample.deliveryRate(),
                        sample.roundTripMillis())
                : sample;
    }

    private void continueTest(PathSample sample, double sendRate) {
        if (sendRate >= testedDeliveryRate) {
            return;
        }
        addToEstimate(sample);
        double tolerance = computeTolerance(CongestionController.LOSS_THRESHOLD, packetCount);
        if (lossRate - tolerance > MAX_LOSS_RATE) {
            state = State.IDLE;
        } else if (lossRate - tolerance > CongestionController.LOSS_THRESHOLD && lossRate <= MAX_LOSS_RATE) {
            state = State.CONFIRMED;
            remainingRoundCount = MAX_CONFIRMED_ROUND_COUNT;
            queueMillis = sample.queueMillis();
        } else if (packetCount >= TEST_PACKET_COUNT || lossRate + tolerance < 2 * CongestionController.LOSS_THRESHOLD) {
            state = State.IDLE;
        }
    }

    /** A sample covers the best paths, so with few packets on each it varies more than their count explains. */
    private void followLossRate(PathSample sample) {
        double tolerance = computeTolerance(lossRate, Math.min(packetCount, sample.packetCount())) + lossRate / 2;
        boolean hasRisen = sample.lossRate() > lossRate + tolerance;
        packetCount = sample.lossRate() < lossRate - tolerance ? 0 : Math.min(packetCount, WINDOW_PACKET_COUNT);
        addToEstimate(sample);
        if (hasRisen || lossRate > MAX_LOSS_RATE || lossRate <= CongestionController.LOSS_THRESHOLD) {
            state = State.IDLE;
        }
    }

    private void addToEstimate(PathSample sample) {
        packetCount += sample.packetCount();
        lossRate += (sample.lossRate() - lossRate) * (double) sample.packetCount() / (double) Math.max(1, packetCount);
    }

    /** Returns three standard deviations of the share of {@code count} packets that {@code rate} drops. */
    private static double computeTolerance(double rate, long count) {
        return 3 * Math.sqrt(rate / (double) Math.max(1, count));
    }
}
