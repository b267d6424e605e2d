package org.balvane.auditlog.transport.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.transport.TestNetwork.createRandomBytes;
import static org.balvane.auditlog.transport.TestNetwork.takeNext;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.Purpose;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.mesh.TestNode.Received;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.EpochTrust;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeshTest {
    private static final Bytes MESSAGE = Bytes.fromUtf8("message");

    private final TestNetwork network = new TestNetwork(4, 2);

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void deliversEveryClassAndSizeToEveryRecipient() throws Exception {
        List<TestNode> nodes = List.of(startNode(0), startNode(1), startNode(2));
        nodes.get(1).waitForPeers(0, 2);
        for (TrafficClass trafficClass : TrafficClass.values()) {
            for (int length : new int[] {0, 1, 65531, 65536, 3_000_000}) {
                Bytes message = createRandomBytes(length);
                network.runOnLoop(() -> nodes.get(1).mesh.send(MemberSet.ofAll(4), trafficClass, 3, message));
                assertThat(takeNext(nodes.get(0).messages)).isEqualTo(new Received(1, 3, message));
                assertThat(takeNext(nodes.get(2).messages)).isEqualTo(new Received(1, 3, message));
            }
        }
        assertThat(nodes.get(1).messages).isEmpty();
        assertThat(nodes.get(1).getCount(Counter.DROPPED_MESSAGES))
                .as("messages to the absent member")
                .isEqualTo(5L * TrafficClass.values().length);
    }

    @Test
    void deliversTheLongestMessage() throws Exception {
        TestNode sender = startNode(0);
        TestNode receiver = startNode(1);
        sender.waitForPeers(1);
        Bytes message = createRandomBytes(Connection.MAX_MESSAGE_BYTES);
        sender.send(1, TrafficClass.BULK, message);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(message);
    }

    @Test
    void closesTheLongestQueuesIfLongMessagesToAllPeersExceedTheTotal() throws Exception {
        int peerCount = 10;
        try (TestNetwork large = new TestNetwork(peerCount + 1, 1)) {
            List<TestNode> nodes = new ArrayList<>();
            for (int member = 0; member <= peerCount; member++) {
                nodes.add(new TestNode(large, member, 0, new MeshSettings(null, false)));
            }
            TestNode sender = nodes.getFirst();
            sender.waitForPeers(IntStream.rangeClosed(1, peerCount).toArray());
            Bytes longest = Bytes.wrap(new byte[Connection.MAX_MESSAGE_BYTES]);
            Bytes filler = longest.slice(0, (int) TrafficPolicy.getMaxQueuedBytes(TrafficClass.BULK, peerCount) - 1024);

            // No socket is written before the task ends.
            large.runOnLoop(() -> {
                sender.mesh.send(MemberSet.ofAll(peerCount + 1), TrafficClass.BULK, 0, filler);
                sender.mesh.send(MemberSet.ofAll(peerCount + 1), TrafficClass.BULK, 0, longest);
            });

            assertThat(sender.getCount(Counter.DROPPED_BYTES) / (filler.length() + longest.length()))
                    .isEqualTo(3);
        }
    }

    @Test
    void deliversToSiblings() throws Exception {
        TestNode first = startNode(2);
        TestNode second = new TestNode(network, 2, 1, new MeshSettings(null, false));
        assertThat(takeNext(second.connectedSiblings)).isZero();
        network.runOnLoop(() -> second.mesh.sendToSibling(0, 5, MESSAGE));
        assertThat(takeNext(first.siblingMessages)).isEqualTo(new Received(1, 5, MESSAGE));
    }

    @Test
    void countsMalformedMessageAndKeepsConnection() throws Exception {
        TestNode sender = startNode(0);
        TestNode receiver = startNode(1);
        sender.waitForPeers(1);
        network.runOnLoop(
                () -> sender.mesh.send(MemberSet.of(1), TrafficClass.CONTROL, TestNode.MALFORMED_CHANNEL, MESSAGE));
        sender.send(1, TrafficClass.CONTROL, MESSAGE);
        assertThat(takeNext(receiver.messages).message()).isEqualTo(MESSAGE);
        assertThat(receiver.getCount(Counter.MALFORMED_MESSAGES)).isEqualTo(1);
    }

    @Test
    void acceptsRestartedNodeOnEitherSide() throws Exception {
        TestNode survivor = startNode(1);
        for (int member : new int[] {0, 0, 2, 2}) {
            TestNode restarted = startNode(member);
            assertThat(takeNext(survivor.connectedPeers)).isEqualTo(member);
            survivor.send(member, TrafficClass.BULK, MESSAGE);
            assertThat(takeNext(restarted.messages).message()).isEqualTo(MESSAGE);
            restarted.endpoint.close();
            survivor.waitForPeers();
        }
        assertThat(survivor.duplicateMembers).isEmpty();
    }

    @Test
    void servesOnlyTheFirstOfTwoProcessesAndReportsTheOther() throws Exception {
        TestNode original = startNode(0);
        TestNode observer = startNode(1);
        original.waitForPeers(1);
        TestNode clone = new TestNode(
                network, 0, 0, new MeshSettings(TestNetwork.findFreeAddresses(1).getFirst(), false));
        waitUntil("the clone is rejected", () -> observer.getCount(Counter.REJECTED_CONNECTIONS) > 0);
        original.send(1, TrafficClass.VOTE, MESSAGE);
        assertThat(takeNext(observer.duplicateMembers)).isZero();
        assertThat(clone.connectedPeers).isEmpty();
        original.endpoint.close();
        clone.waitForPeers(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void replacesConnectionsThatStallInOneDirection(boolean isFromDialer) throws Exception {
        String hiddenAddress = TestNetwork.findFreeAddresses(1).getFirst();
        TestNode acceptor = new TestNode(network, 1, 0, new MeshSettings(hiddenAddress, false));
        try (TcpProxy proxy = new TcpProxy(acceptor.endpoint.getAddress(acceptor.mesh.getSelf()), hiddenAddress)) {
            TestNode dialer = startNode(0);
            dialer.waitForPeers(1);
            proxy.stallConnections(isFromDialer);
            // The queue of a stalled connection is bounded.
            Bytes chunk = createRandomBytes(1 << 20);
            TestNode sender = isFromDialer ? dialer : acceptor;
            TestNode receiver = isFromDialer ? acceptor : dialer;
            network.runOnLoop(() -> IntStream.range(0, 100)
                    .forEach(i -> sender.mesh.send(MemberSet.of(0, 1), TrafficClass.CHUNK, 0, chunk)));
            assertThat(sender.getCount(Counter.DROPPED_MESSAGES)).isGreaterThan(60);
            waitUntil("both connections are replaced", () -> acceptor.getCount(Counter.REPLACED_CONNECTIONS) >= 2);
            dialer.waitForPeers(1);
            for (TrafficClass trafficClass : List.of(TrafficClass.CONTROL, TrafficClass.BULK)) {
                sender.send(receiver.mesh.getSelf().member(), trafficClass, MESSAGE);
                assertThat(takeNext(receiver.messages).message()).isEqualTo(MESSAGE);
            }
        }
    }

    @Test
    void reportsADisconnectionOnlyIfThePeerRefusesConnections() throws Exception {
        String hiddenAddress = TestNetwork.findFreeAddresses(1).getFirst();
        TestNode acceptor = new TestNode(network, 1, 0, new MeshSettings(hiddenAddress, false));
        try (TcpProxy proxy = new TcpProxy(acceptor.endpoint.getAddress(acceptor.mesh.getSelf()), hiddenAddress)) {
            TestNode dialer = startNode(0);
            assertThat(takeNext(acceptor.connectedPeers)).isZero();

            proxy.closeConnections();

            assertThat(takeNext(acceptor.connectedPeers)).isZero();
            assertThat(acceptor.disconnectedPeers).isEmpty();
            dialer.endpoint.close();
            assertThat(takeNext(acceptor.disconnectedPeers)).isZero();
        }
    }

    /** Linux drops the connection requests for a socket whose backlog is full. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void reportsNoDisconnectionIfDialsTimeOut() throws Exception {
        TestNode acceptor = startNode(1);
        InetSocketAddress address = Sockets.resolveAddress(acceptor.endpoint.getAddress(new Identity.Node(0, 0)));
        try (ServerSocket _ = new ServerSocket(address.getPort(), 1, address.getAddress());
                Socket _ = new Socket(address.getAddress(), address.getPort());
                Socket _ = new Socket(address.getAddress(), address.getPort())) {
            TestNode dialer = new TestNode(
                    network,
                    0,
                    0,
                    new MeshSettings(TestNetwork.findFreeAddresses(1).getFirst(), false));
            assertThat(takeNext(acceptor.connectedPeers)).isZero();

            dialer.endpoint.close();

            assertThat(acceptor.disconnectedPeers.poll(3, TimeUnit.SECONDS)).isNull();
        }
    }

    @Test
    void keepsIdleConnectionsAcrossPauseOfTheEventLoop() throws Exception {
        TestNode dialer = startNode(0);
        startNode(1);
        dialer.waitForPeers(1);
        network.callOnLoop(() -> {
            Thread.sleep(2500);
            return null;
        });
        Thread.sleep(3000);
        assertThat(dialer.connectedPeers).containsExactly(1);
        assertThat(dialer.getCount(Counter.REPLACED_CONNECTIONS)).isZero();
    }

    @Test
    void followsMovedNodeAndDropsReplacedAuthority() throws Exception {
        TestNode observer = startNode(0);
        startNode(1);
        String newAddress = TestNetwork.findFreeAddresses(1).getFirst();
        TestNode moved = new TestNode(network, 2, 0, new MeshSettings(newAddress, false));
        observer.waitForPeers(1);
        List<Member> members = new ArrayList<>(network.chain.getNewest().members());
        Member first = members.get(1);
        Member second = members.get(2);
        members.set(
                1,
                new Member(
                        first.name(),
                        first.adminKey(),
                        first.signingKey(),
                        CertificateAuthority.create(first.name()).getEncodedCertificate(),
                        first.addresses()));
        members.set(
                2,
                new Member(
                        second.name(),
                        second.adminKey(),
                        second.signingKey(),
                        second.tlsAuthority(),
                        List.of(newAddress, second.addresses().get(1))));
        observer.endpoint.updateConfigurations(network.createSuccessor(members, List.of()));
        observer.waitForPeers(2);
        moved.waitForPeers(0);
    }

    @Test
    void movedNodeReachesLowerMemberThatKnowsOnlyItsOldAddress() throws Exception {
        TestNode outdated = startNode(0);
        TestNode moved = new TestNode(
                network, 2, 0, new MeshSettings(TestNetwork.findFreeAddresses(1).getFirst(), false));

        outdated.waitForPeers(2);
        outdated.send(2, TrafficClass.BULK, MESSAGE);

        assertThat(takeNext(moved.messages).message()).isEqualTo(MESSAGE);
    }

    @Test
    void rejectsNodeOfAnotherShardOrMemberAndClientsAsPeers() throws Exception {
        startNode(0);
        Map<Credentials, Purpose> attempts = Map.of(
                network.authorities.get(1).issueNode(1), Purpose.CONTROL,
                network.authorities.get(1).issueNode(0), Purpose.SIBLING,
                network.authorities.get(0).issueNode(0), Purpose.BULK,
                network.authorities.get(1).issueClient(0), Purpose.CONTROL);
        for (Map.Entry<Credentials, Purpose> attempt : attempts.entrySet()) {
            CompletableFuture<Connection> result = network.createEndpoint(attempt.getKey())
                    .connect(new Identity.Node(0, 0), attempt.getValue(), () -> true, connection -> null);
            assertThatThrownBy(result::get).hasMessageContaining("may not open a " + attempt.getValue());
        }
    }

    @Test
    void outdatedNodeLearnsANewMemberThatDialsIt() throws Exception {
        TestNode outdated = startNode(1);
        CertificateAuthority authority = CertificateAuthority.create("newcomer");
        ConfigurationChain current = network.createSuccessor(replaceFirstMember(authority), List.of());

        new TestNode(network, network.createEndpoint(current, authority.issueNode(0)), new MeshSettings(null, false));

        waitUntil(
                "epoch 1 is known", () -> outdated.endpoint.getConfigurations().getEpoch() == 1);
        outdated.waitForPeers(0);
        assertThat(outdated.endpoint.getPeerConfiguration().epoch()).isZero();
    }

    @Test
    void unknownNodeWithoutAQuorumsSignaturesIsRejected() throws Exception {
        TestNode node = startNode(1);
        CertificateAuthority authority = CertificateAuthority.create("newcomer");
        Configuration next = network.createSuccessor(replaceFirstMember(authority), List.of())
                .getNewest();
        ConfigurationChain forged = ConfigurationChain.fromGenesis(network.chain.getNewest(), (_, _, _) -> true)
                .extend(new SignedConfiguration(next, network.keys.sign(next.getSignedMessage(), 4)));

        TestNode stranger = new TestNode(
                network, network.createEndpoint(forged, authority.issueNode(0)), new MeshSettings(null, false));

        waitUntil("the configuration is checked", () -> node.getCount(Counter.MALFORMED_MESSAGES) > 0);
        assertThat(node.endpoint.getConfigurations().getEpoch()).isZero();
        assertThat(node.connectedPeers).isEmpty();
        assertThat(stranger.connectedPeers).isEmpty();
    }

    @Test
    void clientsOfALeavingMemberCountUntilTheActivationUnlessRevoked() throws Exception {
        Configuration pending = network.createSuccessor(
                        replaceFirstMember(CertificateAuthority.create("newcomer")), List.of(new ClientId(0, 7)))
                .getNewest();
        EpochTrust before = new EpochTrust(network.chain.getNewest(), pending, List.of());
        X509Certificate client = network.authorities.getFirst().issueClient(1).certificate();

        assertThat(before.authenticate(client)).isEqualTo(new Identity.Client(new ClientId(0, 1)));
        assertThatThrownBy(() -> before.authenticate(
                        network.authorities.getFirst().issueClient(7).certificate()))
                .isInstanceOf(CertificateException.class);
        assertThatThrownBy(() -> new EpochTrust(pending, pending, List.of()).authenticate(client))
                .isInstanceOf(CertificateException.class);
    }

    private List<Member> replaceFirstMember(CertificateAuthority authority) {
        List<Member> members = new ArrayList<>(network.chain.getNewest().members());
        Member old = members.getFirst();
        members.set(
                0,
                new Member(
                        "newcomer",
                        old.adminKey(),
                        old.signingKey(),
                        authority.getEncodedCertificate(),
                        old.addresses()));
        return members;
    }

    private TestNode startNode(int member) throws Exception {
        return new TestNode(network, member, 0, new MeshSettings(null, false));
    }
}
