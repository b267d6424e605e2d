package org.balvane.auditlog.testkit.faults.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PacketTest {
    private static final int IP = 10;
    private static final int TRANSPORT = IP + 20;
    private static final int SEGMENT_LENGTH = 100;

    @Test
    void lostTcpSegmentLeavesRunsWithTheirOwnSequenceNumbers() {
        ByteBuffer bytes = createOffloadPacket(6, 20).putInt(TRANSPORT + 4, 5000);
        bytes.put(TRANSPORT + 12, (byte) 0x50).put(TRANSPORT + 13, (byte) 0x19);

        List<Packet> runs = dropThirdSegment(bytes);

        assertThat(runs).map(Packet::getSegmentCount).containsExactly(2, 1);
        assertThat(runs)
                .map(run -> ByteBuffer.wrap(run.getBytes()).getInt(TRANSPORT + 4))
                .containsExactly(5000, 5300);
        assertThat(runs)
                .map(run -> (int) run.getBytes()[TRANSPORT + 13])
                .as("FIN and PSH")
                .containsExactly(0x10, 0x19);
        assertThat(runs).map(Packet::getWireLength).containsExactly(280, 90);
    }

    @Test
    void lostUdpSegmentLeavesRunsWithValidHeaders() {
        List<Packet> runs = dropThirdSegment(createOffloadPacket(17, 8));

        assertThat(runs)
                .map(run -> (int) ByteBuffer.wrap(run.getBytes()).getShort(TRANSPORT + 4))
                .containsExactly(208, 58);
        assertThat(runs)
                .map(run -> (int) run.getBytes()[TRANSPORT + 8])
                .as("first payload byte")
                .containsExactly(0, 3);
        for (Packet run : runs) {
            int sum = ByteBuffer.wrap(run.getBytes(), IP, 20)
                    .asCharBuffer()
                    .chars()
                    .sum();
            assertThat(sum % 0xffff).as("IP header checksum").isZero();
        }
    }

    /** Returns three and a half segments, each filled with its index. */
    private static ByteBuffer createOffloadPacket(int protocol, int headerLength) {
        ByteBuffer bytes = ByteBuffer.allocate(TRANSPORT + headerLength + 350);
        bytes.put(1, (byte) 1)
                .put(4, (byte) SEGMENT_LENGTH)
                .put(IP, (byte) 0x45)
                .put(IP + 9, (byte) protocol);
        bytes.putInt(IP + 12, 0xc6120001).putInt(IP + 16, 0xc6120002);
        for (int offset = 0; offset < 350; offset++) {
            bytes.put(TRANSPORT + headerLength + offset, (byte) (offset / SEGMENT_LENGTH));
        }
        return bytes;
    }

    private static List<Packet> dropThirdSegment(ByteBuffer bytes) {
        Iterator<Boolean> losses = List.of(false, false, true, false).iterator();
        byte[] content = new byte[bytes.capacity()];
        bytes.get(0, content);
        return new Packet(content).dropSegments(losses::next);
    }
}
