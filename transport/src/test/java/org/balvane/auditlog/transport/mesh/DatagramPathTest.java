package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.transport.TestNetwork.createRandomBytes;
import static org.balvane.auditlog.transport.TestNetwork.takeNext;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.unix.Socket;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.RecordingHandler;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.datagram.SessionKey;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Member 0 sends to member 1 through proxies; the datagrams of that direction pass {@link #udpProxy}'s filter. */
class DatagramPathTest {
    private static final int ETHERNET_DATAGRAM_LENGTH = 1472;
    private static final int BASE_DATAGRAM_LENGTH = 1200;

    /** Exceeds the fixed fields of a bundle and its message, with a client certificate. */
    private static final int MAX_FORWARD_OVERHEAD_BYTES = 512;

    private static final int SOL_SOCKET = 1;
    private static final int SO_NO_CHECK = 11;

    private final TestNetwork network = new TestNetwork(4, 1);
    private final Random random = new Random(1);
    private TestNode sender;
    private TestNode receiver;
    private TcpProxy tcpProxy;
    private UdpProxy udpProxy;

    @BeforeEach
    void startNodes() throws Exception {
        String address = network.chain.getNewest().members().get(1).addresses().getFirst();
        String hiddenAddress = TestNetwork.findFreeAddresses(1).getFirst();
        tcpProxy = new TcpProxy(address, hiddenAddress);
        udpProxy = new UdpProxy(address, hiddenAddress);
        setFilter(List::of);
        receiver = new TestNode(network, 1, 0, new MeshSettings(hiddenAddress, true));
        sender = new TestNode(network, 0, 0, new MeshSettings(null, true));
        waitForPath(sender, true);
    }

    @AfterEach
    void stopNodes() throws IOException {
        network.close();
        tcpProxy.close();
        udpProxy.close();
    }

    @Test
    void deliversEverySizeInBothDirections() throws Exception {
        waitForPath(receiver, true);
        for (int length : new int[] {0, 1, 1416, 1417, 1418, 14_400, 100_000}) {
            Bytes message = createRandomBytes(length);
            sender.send(1, TrafficClass.CHUNK, message);
            assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
            receiver.send(0, TrafficClass.VOTE, message);
            assertThat(takeNext(sender.messages).message()).isEqualTo(message);
        }
        assertThat(sender.getCount(Counter.STREAM_SENT_BYTES)).isLessThan(1000);
        assertThat(receiver.getCount(Counter.STREAM_SENT_BYTES)).isLessThan(1000);
    }

    @Test
    void sendsVeryLargeMessageOverTcp() throws Exception {
        Bytes message = createRandomBytes(1 << 20);
        sender.send(1, TrafficClass.CHUNK, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        assertThat(sender.getCount(Counter.FALLBACK_MESSAGES)).isEqualTo(1);
    }

    /** With 400 ms of delay and 2% loss, TCP takes seconds for it (journal/delayed-leader-stalls-a-busy-client.md). */
    @Test
    void forwardsTheLargestEntryAsDatagrams() throws Exception {
        assertLargestEntryArrivesAsDatagrams();
    }

    @Test
    void repairsTheLargestEntryInDatagramsOfTheBaseLength() throws Exception {
        setFilter(_ -> List.of());
        sender.send(1, TrafficClass.VOTE, createRandomBytes(1));
        waitForPath(sender, false);
        AtomicInteger dataCount = new AtomicInteger();
        setFilter(datagram -> datagram.length() > BASE_DATAGRAM_LENGTH
                        || (datagram.length() < BASE_DATAGRAM_LENGTH && dataCount.incrementAndGet() == 100)
                ? List.of()
                : List.of(datagram));
        waitForPath(sender, true);

        assertLargestEntryArrivesAsDatagrams();

        assertThat(receiver.getCount(Counter.REPAIRED_BATCHES)).isOne();
    }

    private void assertLargestEntryArrivesAsDatagrams() throws Exception {
        assumeTrue(udpProxy.getReceiveBufferBytes() >= 1 << 20, "net.core.rmem_max is too small for the batch");
        long fallbackCount = sender.getCount(Counter.FALLBACK_MESSAGES);
        Bytes message =
                createRandomBytes(Limits.MAX_SEALED_ENTRY_BYTES + Limits.MAX_KEY_BYTES + MAX_FORWARD_OVERHEAD_BYTES);
        sender.send(1, TrafficClass.FORWARD, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        assertThat(sender.getCount(Counter.FALLBACK_MESSAGES))
                .as("messages that fell back to TCP")
                .isEqualTo(fallbackCount);
    }

    @Test
    void repairsLostFragmentsFromParity() throws Exception {
        AtomicInteger datagramCount = new AtomicInteger();
        setFilter(datagram -> datagramCount.incrementAndGet() % 20 == 0 ? List.of() : List.of(datagram));
        for (int i = 0; i < 100; i++) {
            Bytes message = createRandomBytes(14_000 + i);
            sender.send(1, TrafficClass.CHUNK, message);
            assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        }
        assertThat(receiver.getCount(Counter.REPAIRED_BATCHES)).isGreaterThan(20);
        assertThat(sender.getCount(Counter.FALLBACK_MESSAGES)).isZero();
    }

    @Test
    void stopsSendingParityOnLosslessPath() throws Exception {
        long parityBytes = 0;
        for (int i = 0; i < 400; i++) {
            parityBytes = i == 300 ? sender.getCount(Counter.PARITY_SENT_BYTES) : parityBytes;
            sender.send(1, TrafficClass.CHUNK, createRandomBytes(14_000));
            takeNext(receiver.messages);
        }
        assertThat(sender.getCount(Counter.PARITY_SENT_BYTES)).isPositive().isEqualTo(parityBytes);
    }

    @Test
    void ignoresReplayedAndAlteredDatagramsAndHidesPlaintext() throws Exception {
        List<Bytes> history = new ArrayList<>();
        setFilter(datagram -> {
            history.add(datagram);
            return List.of(
                    datagram,
                    datagram,
                    history.get(random.nextInt(history.size())),
                    Mutations.mutate(datagram, random),
                    Mutations.mutate(history.getFirst(), random));
        });
        for (int i = 0; i < 300; i++) {
            Bytes message = Bytes.fromUtf8("secret vote " + i);
            sender.send(1, TrafficClass.VOTE, message);
            assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
            Thread.sleep(1);
        }
        udpProxy.close();
        assertThat(receiver.messages).isEmpty();
        assertThat(receiver.getCount(Counter.REJECTED_DATAGRAMS)).isPositive();
        assertThat(List.copyOf(history))
                .isNotEmpty()
                .noneMatch(datagram -> datagram.toUtf8().contains("secret"));
    }

    @Test
    void retransmitsForwardedMessageAfterBurstLoss() throws Exception {
        AtomicInteger datagramCount = new AtomicInteger();
        setFilter(datagram -> datagramCount.incrementAndGet() <= 12 ? List.of() : List.of(datagram));
        Bytes message = createRandomBytes(14_000);
        sender.send(1, TrafficClass.FORWARD, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        assertThat(sender.getCount(Counter.FALLBACK_MESSAGES)).isEqualTo(1);
    }

    @Test
    void fallsBackToTcpWhileUdpIsBlockedAndThenReturns() throws Exception {
        setFilter(datagram -> List.of());
        Bytes message = createRandomBytes(5000);
        sender.send(1, TrafficClass.FORWARD, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        waitForPath(sender, false);
        sender.send(1, TrafficClass.VOTE, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
        setFilter(List::of);
        waitForPath(sender, true);
    }

    @Test
    void fallsBackToTcpUnderCongestion() throws Exception {
        setFilter(datagram -> random.nextInt(100) < 30 ? List.of() : List.of(datagram));
        waitUntil("the circuit breaker trips", () -> {
            sender.send(1, TrafficClass.CHUNK, createRandomBytes(14_000));
            return sender.getCount(Counter.BREAKER_TRIPS) > 0;
        });
    }

    @Test
    void usesTcpWithPeerThatHasDatagramsOff() throws Exception {
        TestNode tcpNode = new TestNode(network, 2, 0, new MeshSettings(null, false));
        sender.waitForPeers(1, 2);
        Bytes message = createRandomBytes(100);
        sender.send(2, TrafficClass.VOTE, message);
        assertThat(takeNext(tcpNode.messages).message()).isEqualTo(message);
        assertThat(network.callOnLoop(sender.mesh::getDatagramPeers)).isEqualTo(MemberSet.of(1));
    }

    @Test
    void startsNewSessionWithRestartedPeer() throws Exception {
        sender.endpoint.close();
        waitForPath(receiver, false);
        TestNode restarted = new TestNode(network, 0, 0, new MeshSettings(null, true));
        waitForPath(restarted, true);
        Bytes message = createRandomBytes(100);
        restarted.send(1, TrafficClass.VOTE, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
    }

    @Test
    void answersEachNewKeyWithAFreshOneUpToALimit() throws Exception {
        RecordingHandler handler = new RecordingHandler();
        Connection control = network.createEndpoint(network.authorities.get(3).issueNode(0))
                .connect(new Identity.Node(0, 0), Purpose.CONTROL, () -> true, connection -> handler)
                .get();
        Set<SessionKey> keys = new HashSet<>();
        for (int i = 0; i < DatagramLink.MAX_KEY_COUNT; i++) {
            network.runOnLoop(() ->
                    control.send(DatagramLink.KEY_CHANNEL, SessionKey.generate().encode()));
            assertThat(keys.add(Decoder.decode(takeNext(handler.messages), SessionKey::readFrom)))
                    .isTrue();
        }
        network.runOnLoop(() ->
                control.send(DatagramLink.KEY_CHANNEL, SessionKey.generate().encode()));
        assertThat(takeNext(handler.closeReasons)).contains("key count of the connection is 101");
    }

    @Test
    void followsAShrinkingMtuWhileShortMessagesStillArrive() throws Exception {
        waitUntilChunkArrives();
        setFilter(datagram -> datagram.length() > 1300 ? List.of() : List.of(datagram));

        waitUntilChunkArrives();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void usesDatagramsIfTheKernelRefusesSegmentationOffload() throws Exception {
        String address =
                network.chain.getNewest().members().getFirst().addresses().getFirst();
        disableChecksums(Sockets.resolveAddress(address));
        setFilter(_ -> List.of());
        sender.send(1, TrafficClass.VOTE, createRandomBytes(1));
        waitForPath(sender, false);
        setFilter(List::of);

        waitForPath(sender, true);
        waitUntilChunkArrives();
    }

    /** Sends a message of two fragments and a short one repeatedly, until the former arrives as datagrams. */
    private void waitUntilChunkArrives() throws Exception {
        Bytes chunk = createRandomBytes(2700 + random.nextInt(100));
        long fallbackCount = sender.getCount(Counter.FALLBACK_MESSAGES);
        waitUntil("a long message arrives", () -> {
            sender.send(1, TrafficClass.CHUNK, chunk);
            Thread.sleep(100);
            sender.send(1, TrafficClass.VOTE, createRandomBytes(1));
            return receiver.messages.stream()
                    .anyMatch(received -> received.message().equals(chunk));
        });
        assertThat(sender.getCount(Counter.FALLBACK_MESSAGES)).isEqualTo(fallbackCount);
    }

    /** Sets SO_NO_CHECK on this process's sockets at {@code address}. Linux then refuses offload, as it does under IPsec. */
    private static void disableChecksums(InetSocketAddress address) throws IOException {
        for (String descriptor : new File("/proc/self/fd").list()) {
            if (!new File("/proc/self/fd", descriptor).exists()
                    || !Files.readSymbolicLink(Path.of("/proc/self/fd", descriptor))
                            .toString()
                            .startsWith("socket:")) {
                continue;
            }
            Socket socket = new Socket(Integer.parseInt(descriptor));
            if (address.equals(socket.localAddress())) {
                socket.setIntOpt(SOL_SOCKET, SO_NO_CHECK, 1);
            }
        }
    }

    /** Applies {@code filter} behind a link with an MTU of 1500. */
    private void setFilter(Function<Bytes, List<Bytes>> filter) {
        udpProxy.filter = datagram -> datagram.length() > ETHERNET_DATAGRAM_LENGTH ? List.of() : filter.apply(datagram);
    }

    private void waitForPath(TestNode node, boolean isOpen) throws Exception {
        waitUntil(
                "the datagram path is " + (isOpen ? "open" : "closed"),
                () -> network.callOnLoop(node.mesh::getDatagramPeers).isEmpty() != isOpen);
    }
}
