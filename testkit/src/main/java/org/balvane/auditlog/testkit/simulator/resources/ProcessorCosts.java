package org.balvane.auditlog.testkit.simulator.resources;

/**
 * Processor time in milliseconds, fitted so that a follower among 45 members at 12,500 entries/s uses what a real one
 * does (journal/saturation-sweep.md).
 */
public final class ProcessorCosts {
    public static final double SIGNATURE_MILLIS = 0.030;
    public static final double MESSAGE_MILLIS = 0.020;

    /** Decoding, hashing and writing one byte of a block, outside the event loop. */
    static final double PAYLOAD_BYTE_MILLIS = 6.5e-6;

    private static final double SEND_MILLIS = 0.020;
    private static final double RECEIVED_PACKET_MILLIS = 0.005;
    private static final double WIRE_BYTE_MILLIS = 1.5e-6;

    private ProcessorCosts() {}

    public static double getSendMillis(PacketTrain train) {
        return SEND_MILLIS + train.getWireBytes() * WIRE_BYTE_MILLIS;
    }

    public static double getReceiveMillis(PacketTrain train) {
        return train.packetCount() * RECEIVED_PACKET_MILLIS + train.getWireBytes() * WIRE_BYTE_MILLIS;
    }
}
