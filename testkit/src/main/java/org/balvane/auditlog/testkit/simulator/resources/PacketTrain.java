package org.balvane.auditlog.testkit.simulator.resources;

/**
 * Consecutive packets of equal length, which the model moves with one event.
 *
 * @param packetBytes the length of one packet with all its headers
 */
public record PacketTrain(int packetCount, int packetBytes) {
    /** The header, checksum, preamble and gap of a frame. */
    private static final int ETHERNET_BYTES = 14 + 4 + 8 + 12;

    static final int MAX_PACKET_BYTES = ETHERNET_BYTES + 1500;

    /** Ethernet, IPv4 and UDP. */
    static final int UDP_HEADER_BYTES = ETHERNET_BYTES + 20 + 8;

    /** Ethernet, IPv4 and TCP with timestamps. */
    static final int TCP_HEADER_BYTES = ETHERNET_BYTES + 20 + 32;

    /** Splits {@code contentBytes} into the fewest packets that each have {@code headerBytes} of headers. */
    static PacketTrain split(int contentBytes, int headerBytes) {
        int packetCount = Math.ceilDiv(contentBytes, MAX_PACKET_BYTES - headerBytes);
        return new PacketTrain(packetCount, headerBytes + Math.ceilDiv(contentBytes, packetCount));
    }

    public long getWireBytes() {
        return (long) packetCount * packetBytes;
    }

    public PacketTrain withPacketCount(int newCount) {
        return newCount == packetCount ? this : new PacketTrain(newCount, packetBytes);
    }
}
