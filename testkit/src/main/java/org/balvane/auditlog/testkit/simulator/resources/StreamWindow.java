package org.balvane.auditlog.testkit.simulator.resources;

import java.util.Arrays;

/** The window of a TCP connection under BBR: twice the highest recent delivery rate times the lowest round trip. */
final class StreamWindow {
    private static final int MIN_WINDOW_BYTES = 4 * PacketTrain.MAX_PACKET_BYTES;
    private static final int INITIAL_WINDOW_BYTES = 10 * PacketTrain.MAX_PACKET_BYTES;
    private static final int FILTER_ROUND_COUNT = 10;

    /** BBR's start-up gain of 2.89, relative to a window of two bandwidth-delay products. */
    private static final double PACING_GAIN = 1.44;

    /** The state of a connection when it sent a train. */
    record SendState(long sentMillis, long deliveredBytes, boolean isApplicationLimited) {}

    private final double[] ratesByRound = new double[FILTER_ROUND_COUNT];
    private int roundIndex;
    private long roundStartBytes;
    private long deliveredBytes;

    /** 0 until the first acknowledgement. */
    private long minRoundTripMillis;

    private long windowBytes = INITIAL_WINDOW_BYTES;

    long getWindowBytes() {
        return windowBytes;
    }

    double getPacingMillis(long byteCount) {
        return byteCount * minRoundTripMillis / (PACING_GAIN * windowBytes);
    }

    SendState getSendState(long nowMillis, boolean isApplicationLimited) {
        return new SendState(nowMillis, deliveredBytes, isApplicationLimited);
    }

    /** A sample that the application limited can raise the window, but not lower it. */
    void recordDelivery(SendState state, long byteCount, long nowMillis) {
        long roundTripMillis = Math.max(1, nowMillis - state.sentMillis());
        minRoundTripMillis = minRoundTripMillis == 0 ? roundTripMillis : Math.min(minRoundTripMillis, roundTripMillis);
        deliveredBytes += byteCount;
        if (!state.isApplicationLimited() && state.deliveredBytes() >= roundStartBytes) {
            roundStartBytes = deliveredBytes;
            roundIndex = (roundIndex + 1) % FILTER_ROUND_COUNT;
            ratesByRound[roundIndex] = 0;
        }
        double rate = (double) (deliveredBytes - state.deliveredBytes()) / roundTripMillis;
        ratesByRound[roundIndex] = Math.max(ratesByRound[roundIndex], rate);
        double maxRate = Arrays.stream(ratesByRound).max().orElseThrow();
        long targetBytes = MIN_WINDOW_BYTES + (long) (2 * maxRate * minRoundTripMillis);
        windowBytes = state.isApplicationLimited() ? Math.max(windowBytes, targetBytes) : targetBytes;
    }
}
