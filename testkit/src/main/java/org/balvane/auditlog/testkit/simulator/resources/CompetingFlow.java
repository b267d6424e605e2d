package org.balvane.auditlog.testkit.simulator.resources;

import org.balvane.auditlog.testkit.simulator.EventLoop;

/** A bulk TCP flow with CUBIC's window (RFC 9438). It loses packets only in the queue that it shares with the nodes. */
public final class CompetingFlow {
    private static final double DECREASE_FACTOR = 0.7;
    private static final double CUBIC_COEFFICIENT = 0.4;
    private static final double RENO_INCREASE = 3 * (1 - DECREASE_FACTOR) / (1 + DECREASE_FACTOR);
    private static final int MIN_WINDOW_PACKETS = 2;

    /** A train is acknowledged as a whole, so the link would idle if one train filled the window. */
    private static final int TRAINS_PER_WINDOW = 64;

    private final EventLoop loop;
    private final LinkQueue queue;
    private final int roundTripMillis;
    private double windowPackets = 10;

    /** The window before the last decrease; 0 during slow start. */
    private double peakWindowPackets;

    private long decreaseMillis = -1;
    private int inFlightPacketCount;
    private long deliveredBytes;
    private boolean isStopped;

    CompetingFlow(EventLoop loop, LinkQueue queue, int roundTripMillis) {
        this.loop = loop;
        this.queue = queue;
        this.roundTripMillis = roundTripMillis;
    }

    /** Returns the acknowledged bytes, headers included. */
    public long getDeliveredBytes() {
        return deliveredBytes;
    }

    public void stop() {
        isStopped = true;
    }

    void sendPackets() {
        int maxTrainCount = Math.ceilDiv((int) windowPackets, TRAINS_PER_WINDOW);
        while (!isStopped && inFlightPacketCount < (int) windowPackets) {
            sendTrain(Math.min(maxTrainCount, (int) windowPackets - inFlightPacketCount));
        }
    }

    private void sendTrain(int sentCount) {
        long sentMillis = loop.getTimeMillis();
        PacketTrain accepted = queue.enqueue(sentMillis, new PacketTrain(sentCount, PacketTrain.MAX_PACKET_BYTES));
        inFlightPacketCount += sentCount;
        loop.schedule(roundTripMillis + Math.round(queue.getBacklogMillis(sentMillis)), () -> {
            inFlightPacketCount -= sentCount;
            deliveredBytes += accepted.getWireBytes();
            if (sentMillis > decreaseMillis) {
                updateWindow(sentCount, accepted.packetCount());
            }
        });
    }

    private void updateWindow(int sentCount, int acknowledgedCount) {
        if (acknowledgedCount < sentCount) {
            peakWindowPackets = windowPackets;
            windowPackets = Math.max(MIN_WINDOW_PACKETS, windowPackets * DECREASE_FACTOR);
            decreaseMillis = loop.getTimeMillis();
        } else if (peakWindowPackets == 0) {
            windowPackets += acknowledgedCount;
        } else {
            double secondsAfterPeak = (loop.getTimeMillis() - decreaseMillis) / 1000.0
                    - Math.cbrt(peakWindowPackets * (1 - DECREASE_FACTOR) / CUBIC_COEFFICIENT);
            double targetPackets = peakWindowPackets + CUBIC_COEFFICIENT * Math.pow(secondsAfterPeak, 3);
            double increasePerRoundTrip = Math.clamp(targetPackets - windowPackets, RENO_INCREASE, windowPackets / 2);
            windowPackets += increasePerRoundTrip * acknowledgedCount / windowPackets;
        }
    }
}
