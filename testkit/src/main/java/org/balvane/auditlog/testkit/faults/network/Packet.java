package org.balvane.auditlog.testkit.faults.network;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A {@code virtio_net_hdr} and an IPv4 packet, as a TUN device transfers them. With TCP or UDP segmentation offload, one
 * packet stands for several segments on the wire.
 */
final class Packet {
    private static final int GSO_TYPE = 1;
    private static final int GSO_SIZE = 4;
    private static final int IP = 10;
    private static final int PROTOCOL_TCP = 6;
    private static final int UDP_HEADER_LENGTH = 8;
    private static final int TCP_FIN_AND_PSH = 0x09;

    private final byte[] bytes;

    Packet(byte[] bytes) {
        this.bytes = bytes;
    }

    byte[] getBytes() {
        return bytes;
    }

    boolean isIpv4() {
        return bytes.length >= IP + 20 && bytes[IP] >> 4 == 4;
    }

    int getDestinationAddress() {
        return ByteBuffer.wrap(bytes).getInt(IP + 16);
    }

    int getSegmentCount() {
        return bytes[GSO_TYPE] == 0 ? 1 : Math.ceilDiv(bytes.length - getPayloadOffset(), getSegmentLength());
    }

    /** Returns the IP bytes of all segments. */
    int getWireLength() {
        int count = getSegmentCount();
        return bytes.length - IP + (count == 1 ? 0 : (count - 1) * (getPayloadOffset() - IP));
    }

    /** Asks {@code isLost} once per segment, and returns one packet for each run of surviving segments. */
    List<Packet> dropSegments(BooleanSupplier isLost) {
        int count = getSegmentCount();
        List<Packet> runs = new ArrayList<>(2);
        int start = 0;
        for (int index = 0; index <= count; index++) {
            if (index == count || isLost.getAsBoolean()) {
                if (index > start) {
                    runs.add(index - start == count ? this : extractSegments(start, index));
                }
                start = index + 1;
            }
        }
        return runs;
    }

    private Packet extractSegments(int startIndex, int endIndex) {
        int payloadOffset = getPayloadOffset();
        int skippedLength = startIndex * getSegmentLength();
        int length = Math.min(endIndex * getSegmentLength(), bytes.length - payloadOffset) - skippedLength;
        ByteBuffer run = ByteBuffer.allocate(payloadOffset + length)
                .put(bytes, 0, payloadOffset)
                .put(bytes, payloadOffset + skippedLength, length);
        if (endIndex - startIndex == 1) {
            run.put(GSO_TYPE, (byte) 0);
        }
        int transport = getTransportOffset();
        run.putShort(IP + 2, (short) (run.capacity() - IP));
        run.putShort(IP + 10, (short) 0).putShort(IP + 10, (short) ~sumWords(run, IP, transport, 0));
        int transportLength = run.capacity() - transport;
        // With checksum offload, the checksum field holds the sum of the pseudo-header alone.
        short pseudoHeaderSum = sumWords(run, IP + 12, IP + 20, getProtocol() + transportLength);
        if (getProtocol() == PROTOCOL_TCP) {
            run.putInt(transport + 4, run.getInt(transport + 4) + skippedLength);
            run.putShort(transport + 16, pseudoHeaderSum);
            if (endIndex < getSegmentCount()) {
                run.put(transport + 13, (byte) (run.get(transport + 13) & ~TCP_FIN_AND_PSH));
            }
        } else {
            run.putShort(transport + 4, (short) transportLength).putShort(transport + 6, pseudoHeaderSum);
        }
        return new Packet(run.array());
    }

    private static short sumWords(ByteBuffer buffer, int start, int end, int initialSum) {
        int sum = initialSum;
        for (int offset = start; offset < end; offset += 2) {
            sum += buffer.getChar(offset);
        }
        sum = (sum & 0xffff) + (sum >>> 16);
        return (short) (sum + (sum >>> 16));
    }

    private int getProtocol() {
        return bytes[IP + 9];
    }

    private int getSegmentLength() {
        return (bytes[GSO_SIZE] & 0xff) | (bytes[GSO_SIZE + 1] & 0xff) << 8;
    }

    private int getTransportOffset() {
        return IP + 4 * (bytes[IP] & 0x0f);
    }

    private int getPayloadOffset() {
        int transport = getTransportOffset();
        return transport
                + (getProtocol() == PROTOCOL_TCP ? 4 * (bytes[transport + 12] >> 4 & 0x0f) : UDP_HEADER_LENGTH);
    }
}
