package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PacketVectorTest {
    private static final short AF_UNIX = 1;

    private final PacketVector output = new PacketVector(1000, 100_000);
    private final PacketVector input = PacketVector.createForReceiving(2);
    private final List<String> received = new ArrayList<>();
    private LinuxSocket sender;
    private LinuxSocket receiver;

    @BeforeAll
    static void loadNativeLibrary() {
        Epoll.ensureAvailability();
    }

    @AfterEach
    void closeSockets() throws IOException {
        sender.close();
        receiver.close();
    }

    @Test
    void splitsPacketsIntoDatagramsAndSkipsARefusedPacket() throws Exception {
        sender = LinuxSocket.newSocketDgram();
        receiver = LinuxSocket.newSocketDgram();
        receiver.setIntOpt(PacketVector.SOL_UDP, PacketVector.UDP_GRO, 1);
        receiver.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        byte[] address = PacketVector.encodeAddress(receiver.localAddress());

        addPacket("aaabbbcc", 3, address);
        addPacket("refused", 7, PacketVector.encodeAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
        addPacket("ddddd", 5, address);
        addPacket("eeff", 2, address);

        assertThat(output.sendPackets(sender.intValue())).isTrue();
        receiveUntil(6);
        assertThat(received).containsExactly("aaa", "bbb", "cc", "ddddd", "ee", "ff");
    }

    /** Unlike UDP on loopback, a Unix socket reports a full buffer. */
    @Test
    void resumesAfterAFullSocketBufferWithoutLossOrRepetition() throws Exception {
        String name = "\0" + UUID.randomUUID().toString().substring(0, 20);
        sender = LinuxSocket.newSocketDomainDgram();
        sender.setSendBufferSize(4096);
        receiver = LinuxSocket.newSocketDomainDgram();
        receiver.bind(new DomainSocketAddress(name));
        byte[] address = ByteBuffer.allocate(Short.BYTES + name.length())
                .order(ByteOrder.nativeOrder())
                .putShort(AF_UNIX)
                .put(name.getBytes(StandardCharsets.US_ASCII))
                .array();
        List<String> expected =
                IntStream.range(0, 1000).mapToObj(Integer::toString).toList();
        expected.forEach(text -> addPacket(text, text.length(), address));

        assertThat(output.sendPackets(sender.intValue())).isFalse();
        while (!output.sendPackets(sender.intValue())) {
            receiveUntil(received.size() + 1);
        }

        receiveUntil(expected.size());
        assertThat(received).isEqualTo(expected);
    }

    private void addPacket(String text, int datagramLength, byte[] address) {
        output.addPacket(text.length(), datagramLength, address).writeBytes(text.getBytes(StandardCharsets.US_ASCII));
    }

    private void receiveUntil(int datagramCount) throws Exception {
        TestNetwork.waitUntil(datagramCount + " datagrams have arrived", () -> {
            boolean mayHaveInput = true;
            while (mayHaveInput) {
                mayHaveInput = input.receivePackets(
                        receiver.intValue(),
                        datagram -> received.add(
                                Bytes.wrap(ByteBufUtil.getBytes(datagram)).toUtf8()));
            }
            return received.size() >= datagramCount;
        });
    }
}
