package org.balvane.auditlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.balvane.auditlog.transport.RawClient.encodeFrame;
import static org.balvane.auditlog.transport.TestNetwork.createRandomBytes;
import static org.balvane.auditlog.transport.TestNetwork.takeNext;
import static org.balvane.auditlog.transport.TestNetwork.waitUntil;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Mutations;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.transport.Counters.Counter;
import org.balvane.auditlog.transport.tls.CertificateAuthority;
import org.balvane.auditlog.transport.tls.Credentials;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients against the node of member 0 in shard 0. */
class EndpointTest {
    private static final Bytes MESSAGE = Bytes.fromUtf8("message");

    private final TestNetwork network = new TestNetwork(4, 2);
    private final RecordingHandler serverHandler = new RecordingHandler();
    private final RecordingHandler clientHandler = new RecordingHandler();
    private final BlockingQueue<Connection> accepted = new LinkedBlockingQueue<>();
    private final Credentials clientCredentials = network.authorities.get(1).issueClient(7);
    private final Bytes hello = new Hello(network.chain.getOrigin(0), Purpose.CLIENT, 0, 0).encode();
    private Endpoint server;
    private InetSocketAddress address;

    @BeforeEach
    void startServer() throws Exception {
        server = network.createEndpoint(network.authorities.get(0).issueNode(0));
        address = Sockets.resolveAddress(server.getAddress(new Identity.Node(0, 0)));
        listen(server, address);
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void identifiesEachRoleAndExchangesMessages() throws Exception {
        Map<Credentials, Identity> identities = Map.of(
                clientCredentials,
                new Identity.Client(new ClientId(1, 7)),
                network.authorities.get(2).issueOperator(),
                new Identity.Operator(2),
                network.auditorAuthority.issueAuditor(),
                new Identity.Auditor(TestNetwork.AUDITOR_NAME));
        for (Map.Entry<Credentials, Identity> entry : identities.entrySet()) {
            Connection client = connect(entry.getKey());
            Connection serverSide = takeNext(accepted);
            assertThat(serverSide.getPeer()).isEqualTo(entry.getValue());
            network.runOnLoop(() -> {
                client.send(MESSAGE);
                serverSide.send(MESSAGE);
                serverSide.close("line\nbreak");
            });
            assertThat(takeNext(clientHandler.messages)).isEqualTo(MESSAGE);
            assertThat(takeNext(clientHandler.closeReasons)).isEqualTo("closed by the peer: line?break");
        }
    }

    @Test
    void freesTheCredentialsOfAClosedEndpoint() throws Exception {
        WeakReference<Credentials> credentials = openAndCloseEndpoint();

        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
        while (!credentials.refersTo(null) && System.nanoTime() - deadlineNanos < 0) {
            System.gc();
            Thread.sleep(100);
        }
        assertThat(credentials.get()).isNull();
    }

    private WeakReference<Credentials> openAndCloseEndpoint() throws Exception {
        Credentials credentials = network.authorities.get(1).issueClient(8);
        try (Endpoint endpoint = new Endpoint(server.getEventLoop(), network.chain, credentials, 0)) {
            endpoint.connect(0, 0, new RecordingHandler()).get();
        }
        return new WeakReference<>(credentials);
    }

    @Test
    void rejectsCertificatesThatTheConfigurationDoesNotBack() throws Exception {
        for (Credentials credentials : List.of(
                CertificateAuthority.create("member-1").issueClient(7),
                network.authorities.get(1).withValidity(Duration.ofSeconds(-5)).issueClient(7))) {
            assertThatThrownBy(() -> connect(credentials))
                    .hasCauseInstanceOf(RejectedConnectionException.class)
                    .hasMessageContaining("rejected this process's TLS certificate");
        }
        assertThatThrownBy(() -> connect(network.authorities.get(1).issueNode(0)))
                .hasMessageContaining("cannot connect as a client");
        assertThat(accepted).isEmpty();
    }

    @Test
    void rejectsServerThatIsAnotherNodeOrFromAnotherCluster() throws Exception {
        Endpoint client = network.createEndpoint(clientCredentials);
        listen(
                network.createEndpoint(network.authorities.get(2).issueNode(0)),
                Sockets.resolveAddress(client.getAddress(new Identity.Node(1, 0))));
        assertThatThrownBy(() -> client.connect(1, 0, clientHandler).get())
                .hasMessageContaining("the address belongs to Node[member=2, shard=0]");
        listen(
                network.createEndpoint(CertificateAuthority.create("member-3").issueNode(0)),
                Sockets.resolveAddress(client.getAddress(new Identity.Node(3, 0))));
        assertThatThrownBy(() -> client.connect(3, 0, clientHandler).get())
                .hasCauseInstanceOf(RejectedConnectionException.class)
                .hasMessageContaining("may belong to another cluster");
        assertThat(accepted).isEmpty();
    }

    @Test
    void reportsNodeThatIsDownAndPortThatIsTaken() throws Exception {
        Endpoint client = network.createEndpoint(clientCredentials);
        assertThatThrownBy(() -> client.connect(2, 1, clientHandler).get())
                .cause()
                .isExactlyInstanceOf(IOException.class)
                .hasMessageContaining("member 2, shard 1");
        assertThatThrownBy(() -> listen(client, address)).hasMessageContaining("cannot listen on TCP");
    }

    @Test
    void rejectsPlaintextOldTlsAndMissingCertificate() throws Exception {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write(encodeFrame(Connection.HELLO, hello).toByteArray());
            waitUntil("the connection is rejected", () -> server.getCounters().get(Counter.REJECTED_CONNECTIONS) == 1);
        }
        assertThatThrownBy(() -> openSession(connectRaw(null, "TLSv1.3"))).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> openSession(connectRaw(clientCredentials, "TLSv1.2")))
                .isInstanceOf(IOException.class);
        assertThat(accepted).isEmpty();
    }

    @Test
    void namesWhatIsWrongWithTheFirstFrame() throws Exception {
        byte[] newerHello = hello.toByteArray();
        newerHello[1] = 2;
        Map<Bytes, String> errors = Map.of(
                encodeFrame(Connection.HELLO, Bytes.wrap(newerHello)), "transport protocol version is 2",
                encodeFrame(Connection.HELLO, new Hello(network.chain.getOrigin(1), Purpose.CLIENT, 0, 0).encode()),
                        "wrong shard",
                encodeFrame(Connection.HELLO, new Hello(new Origin(Hash.ZERO, 0), Purpose.CLIENT, 0, 0).encode()),
                        "wrong cluster",
                encodeFrame(Connection.HELLO, hello.slice(0, 10)), "truncated",
                encodeFrame(Connection.HELLO, createRandomBytes(1025)), "frame length is 1025",
                encodeFrame(0, MESSAGE), "type of the first frame");
        for (Map.Entry<Bytes, String> error : errors.entrySet()) {
            try (RawClient client = connectRaw(clientCredentials, "TLSv1.3")) {
                client.write(error.getKey());
                assertThat(client.readFrame(Connection.REJECT).toUtf8()).contains(error.getValue());
            }
        }
        assertThat(accepted).isEmpty();
    }

    @Test
    void acceptsVersion1OnlyFromClients() throws Exception {
        assertThat(hello.toByteArray()).startsWith(0, 1);
        for (Purpose purpose : EnumSet.complementOf(EnumSet.of(Purpose.CLIENT))) {
            Bytes oldHello = new Encoder()
                    .writeU16(1)
                    .write(network.chain.getOrigin(0))
                    .writeEnum(purpose)
                    .writeI64(0)
                    .toBytes();
            try (RawClient node = connectRaw(network.authorities.get(1).issueNode(0), "TLSv1.3")) {
                node.write(encodeFrame(Connection.HELLO, oldHello));
                assertThat(node.readFrame(Connection.REJECT).toUtf8())
                        .contains("version is 1; expected 3", "release is too old");
            }
        }
    }

    @Test
    void rejectsOversizedRequestOnBothSides() throws Exception {
        try (RawClient client = openSession(connectRaw(clientCredentials, "TLSv1.3"))) {
            client.write(new Encoder()
                    .writeU32(Connection.MAX_REQUEST_BYTES + 1)
                    .writeU8(0)
                    .toBytes());
            assertThat(client.readFrame(Connection.REJECT).toUtf8())
                    .contains("frame length is 1048577; expected 0 to 1048576");
        }
        Connection client = connect(clientCredentials);
        assertThatThrownBy(
                        () -> network.runOnLoop(() -> client.send(createRandomBytes(Connection.MAX_REQUEST_BYTES + 1))))
                .hasMessageContaining("message length is 1048577");
    }

    @Test
    void survivesFuzzedFrames() throws Exception {
        Bytes valid = new Encoder()
                .writeRaw(encodeFrame(Connection.HELLO, hello))
                .writeRaw(encodeFrame(0, MESSAGE))
                .writeRaw(encodeFrame(Connection.HEARTBEAT, Bytes.wrap(new byte[1])))
                .writeRaw(encodeFrame(Connection.CLOSE, MESSAGE))
                .toBytes();
        Random random = new Random(1);
        for (int i = 0; i < 200; i++) {
            try (RawClient client = connectRaw(clientCredentials, "TLSv1.3")) {
                client.write(Mutations.mutate(valid, random));
                client.shutDownOutput();
                assertThatThrownBy(() -> client.readFrame(-1))
                        .isInstanceOf(IOException.class)
                        .isNotInstanceOf(SocketTimeoutException.class);
            }
        }
        waitUntil("every connection is closed", () -> serverHandler.closeReasons.size() == accepted.size());
        assertThat(serverHandler.closeReasons).isNotEmpty().doesNotContain("internal error");
        assertThat(connect(clientCredentials).getPeer()).isEqualTo(new Identity.Node(0, 0));
    }

    @Test
    void closesOldestConnectionWhenIncompleteFramesExceedTheBudget() throws Exception {
        Connection otherMember = connect(network.authorities.get(2).issueClient(0));
        List<RawClient> clients = new ArrayList<>();
        for (int i = 0; i < 9; i++) {
            clients.add(openSession(connectRaw(clientCredentials, "TLSv1.3")));
            clients.getLast()
                    .write(encodeFrame(0, createRandomBytes(Connection.MAX_REQUEST_BYTES))
                            .slice(0, Connection.MAX_REQUEST_BYTES));
        }
        assertThat(clients.getFirst().readFrame(Connection.CLOSE).toUtf8()).contains("incomplete frames exceed");
        network.runOnLoop(() -> otherMember.send(createRandomBytes(Connection.MAX_REQUEST_BYTES)));
        assertThat(takeNext(serverHandler.messages)).isEqualTo(createRandomBytes(Connection.MAX_REQUEST_BYTES));
    }

    @Test
    void closesAConnectionOfTheLargestBudgetWhenTheTotalIsExceeded() throws Exception {
        List<Connection> connections =
                List.of(connect(clientCredentials), connect(clientCredentials), connect(clientCredentials));
        ReassemblyBudget.Total total = new ReassemblyBudget.Total(10);
        ReassemblyBudget small = total.createBudget(8);
        ReassemblyBudget large = total.createBudget(8);

        network.runOnLoop(() -> {
            small.charge(connections.get(0), 2);
            large.charge(connections.get(1), 4);
            large.charge(connections.get(2), 4);
            small.charge(connections.get(0), 3);
        });

        assertThat(connections).extracting(Connection::isOpen).containsExactly(true, false, true);
    }

    @ParameterizedTest
    @CsvSource({"4, 1280", "45, 256", "60, 256"})
    void limitsConnectionsPerMember(int memberCount, int maxCount) throws Exception {
        try (TestNetwork shard = new TestNetwork(memberCount, 1)) {
            Endpoint node = shard.createEndpoint(shard.authorities.get(0).issueNode(0));
            listen(node, Sockets.resolveAddress(node.getAddress(new Identity.Node(0, 0))));
            Endpoint client = shard.createEndpoint(shard.authorities.get(1).issueClient(7));
            Endpoint sameMemberClient =
                    shard.createEndpoint(shard.authorities.get(1).issueClient(8));
            Endpoint otherMemberClient =
                    shard.createEndpoint(shard.authorities.get(2).issueClient(8));
            for (int i = 0; i < maxCount; i++) {
                client.connect(0, 0, clientHandler).get();
            }

            assertThatThrownBy(
                            () -> sameMemberClient.connect(0, 0, clientHandler).get())
                    .hasCauseExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("limit of " + maxCount + " connections");
            assertThat(otherMemberClient.connect(0, 0, clientHandler).get().isOpen())
                    .isTrue();
            client.close();
            waitUntil("the connections close", () -> serverHandler.closeReasons.size() == maxCount);
            assertThat(sameMemberClient.connect(0, 0, clientHandler).get().isOpen())
                    .isTrue();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void evictsOnlyTheHandshakesOfTheHostThatHasTheMost() throws Exception {
        List<Socket> flood = new ArrayList<>();
        try (Socket oldest = new Socket(address.getAddress(), address.getPort())) {
            for (int i = 0; i < Server.MAX_HANDSHAKE_COUNT; i++) {
                flood.add(new Socket(address.getAddress(), address.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0));
            }
            waitUntil("a handshake is evicted", () -> server.getCounters().get(Counter.REJECTED_CONNECTIONS) > 0);

            oldest.setSoTimeout(200);
            assertThatThrownBy(() -> oldest.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        } finally {
            for (Socket socket : flood) {
                socket.close();
            }
        }
    }

    @Test
    void pushesBackWhileReadingIsPausedAndLosesNothing() throws Exception {
        Connection client = connect(clientCredentials);
        Connection serverSide = takeNext(accepted);
        int messageCount = 60;
        network.runOnLoop(() -> {
            serverSide.pauseReading();
            IntStream.range(0, messageCount).forEach(i -> client.send(createRandomBytes(1_000_000 + i)));
        });
        Thread.sleep(500);
        assertThat(serverHandler.messages).isEmpty();
        assertThat(network.callOnLoop(client::isWritable)).isFalse();
        network.runOnLoop(serverSide::resumeReading);
        for (int i = 0; i < messageCount; i++) {
            assertThat(takeNext(serverHandler.messages)).isEqualTo(createRandomBytes(1_000_000 + i));
        }
        assertThat(takeNext(clientHandler.writableSignals)).isSameAs(client);
    }

    @Test
    void throttlesFloodWithoutLosingFrames() throws Exception {
        Connection client = connect(clientCredentials);
        Connection serverSide = takeNext(accepted);
        network.runOnLoop(() -> {
            serverSide.limitFrameRate(400);
            IntStream.range(0, 350).forEach(i -> client.send(MESSAGE));
        });
        waitUntil("all frames arrive", () -> serverHandler.messages.size() == 350);
        assertThat(server.getCounters().get(Counter.THROTTLED_READS)).isGreaterThanOrEqualTo(2);
    }

    @Test
    void disconnectsRevokedClient() throws Exception {
        connect(clientCredentials);
        Connection unaffected = connect(network.authorities.get(1).issueClient(8));
        server.updateConfigurations(
                network.createSuccessor(network.chain.getNewest().members(), List.of(new ClientId(1, 7))));
        assertThat(takeNext(clientHandler.closeReasons)).contains("CN=client-7,O=member-1 is revoked");
        assertThatThrownBy(() -> connect(clientCredentials)).hasCauseInstanceOf(RejectedConnectionException.class);
        assertThat(network.callOnLoop(unaffected::isOpen)).isTrue();
    }

    @Test
    void renewsCertificateWithoutClosingConnections() throws Exception {
        Connection client = connect(clientCredentials);
        assertThatThrownBy(() ->
                        server.updateCredentials(network.authorities.get(0).issueNode(1)))
                .hasMessageContaining("expected CN=node-0");
        Credentials shortLived =
                network.authorities.get(0).withValidity(Duration.ofSeconds(3)).issueNode(0);
        server.updateCredentials(shortLived);
        waitUntil(
                "the certificate expires",
                () -> Instant.now().isAfter(shortLived.getExpiry().plusMillis(1)));
        assertThatThrownBy(() -> connect(clientCredentials)).hasMessageContaining("is valid only from");
        server.updateCredentials(network.authorities.get(0).issueNode(0));
        assertThat(connect(clientCredentials).isOpen()).isTrue();
        network.runOnLoop(() -> client.send(MESSAGE));
        assertThat(takeNext(serverHandler.messages)).isEqualTo(MESSAGE);
    }

    private void listen(Endpoint endpoint, InetSocketAddress listenAddress) throws IOException {
        Acceptor acceptor = connection -> {
            accepted.add(connection);
            return serverHandler;
        };
        endpoint.listen(new Identity.Node(0, 0), listenAddress, acceptor, acceptor);
    }

    private Connection connect(Credentials credentials) throws Exception {
        return network.createEndpoint(credentials).connect(0, 0, clientHandler).get();
    }

    private RawClient connectRaw(Credentials credentials, String protocol) throws Exception {
        return new RawClient(address, network.authorities.get(0).getEncodedCertificate(), credentials, protocol);
    }

    private RawClient openSession(RawClient client) throws IOException {
        client.write(encodeFrame(Connection.HELLO, hello));
        client.readFrame(Connection.HELLO);
        return client;
    }
}
