package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Response;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits that the sessions of several members share. */
final class SessionLimitsTest implements ConnectionHandler {
    private final TestNetwork network = new TestNetwork(4, 1);
    private final BlockingQueue<ClientSession> accepted = new LinkedBlockingQueue<>();

    private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
    private volatile ConfigurationChain chain = network.chain;

    @BeforeEach
    void startServer(@TempDir Path directory) throws Exception {
        ServiceHost host = new ServiceHost(
                0,
                network.getEventLoop(),
                Runnable::run,
                Runnable::run,
                Runnable::run,
                () -> chain,
                new UpgradeConsentFile(directory),
                directory,
                _ -> {});
        ResponseBudget budget = new ResponseBudget();
        Acceptor acceptor = connection -> {
            ClientSession session = new ClientSession(connection, host, budget);
            accepted.add(session);
            return new ConnectionHandler() {
                @Override
                public void onMessage(Connection source, int channel, Bytes frame) {}

                @Override
                public void onWritable(Connection source) {
                    session.onWritable();
                }

                @Override
                public void onClosed(Connection source, String reason) {}
            };
        };
        Identity.Node node = new Identity.Node(0, 0);
        Endpoint server = network.createEndpoint(network.authorities.getFirst().issueNode(0));
        server.listen(node, Sockets.resolveAddress(server.getAddress(node)), acceptor, acceptor);
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void memberWithTheMostUnsentResponsesLosesConnections() throws Exception {
        List<ClientSession> sessions = new ArrayList<>(List.of(openSession(1)));
        for (int count = 0; count < 20; count++) {
            sessions.add(openSession(2));
        }
        Bytes response = Bytes.wrap(new byte[8 << 20]);

        network.runOnLoop(() -> {
            sessions.forEach(session -> session.respond(response));

            assertThat(sessions.stream().mapToLong(ClientSession::getHeldBytes).sum())
                    .isBetween(ResponseBudget.MAX_BYTES / 2, ResponseBudget.MAX_BYTES);
            assertThat(sessions.getFirst().isOpen()).isTrue();
        });
    }

    @Test
    void missedConfigurationsLeaveAtTheClientsPaceAndBeforeTheResponse() throws Exception {
        ClientSession session = openSession(1);
        List<ClientId> revokedClients = IntStream.range(0, 60_000)
                .mapToObj(number -> new ClientId(2, number))
                .toList();
        for (int epoch = 1; epoch <= 5; epoch++) {
            chain = chain.extend(signSuccessor(revokedClients));
        }

        network.runOnLoop(() -> {
            session.watchConfigurations(0);
            session.respond(1, new Response.Accepted());
            assertThat(session.getHeldBytes()).isBetween(300_000L, 600_000L);
        });

        for (int epoch = 1; epoch <= 5; epoch++) {
            assertThat(TestNetwork.takeNext(responses)).isInstanceOf(Response.NewConfiguration.class);
        }
        assertThat(TestNetwork.takeNext(responses)).isInstanceOf(Response.Accepted.class);
    }

    @Test
    void membersTakeTurnsInAWorkQueue() throws Exception {
        ClientSession busy = openSession(1);
        ClientSession other = openSession(2);
        WorkQueue queue = new WorkQueue(network.getEventLoop(), Runnable::run, 1);
        BlockingQueue<String> results = new LinkedBlockingQueue<>();

        network.runOnLoop(() -> {
            for (int count = 0; count < 100; count++) {
                queue.submit(busy, () -> "busy", results::add, _ -> {});
            }
            queue.submit(other, () -> "other", results::add, _ -> {});
        });

        assertThat(List.of(TestNetwork.takeNext(results), TestNetwork.takeNext(results), TestNetwork.takeNext(results)))
                .contains("other");
    }

    @Override
    public void onMessage(Connection source, int channel, Bytes frame) {
        if (chain.getEpoch() > 0) {
            responses.add(Envelope.decode(frame, Response.CODEC).message());
        }
    }

    @Override
    public void onClosed(Connection source, String reason) {}

    private SignedConfiguration signSuccessor(List<ClientId> revokedClients) {
        Configuration next = new Configuration(
                chain.getEpoch() + 1,
                chain.getNewestHash(),
                1,
                chain.getNewest().members(),
                List.of(),
                revokedClients);
        return new SignedConfiguration(
                next,
                new MemberSignatures(
                        MemberSet.ofAll(4),
                        network.keys.adminKeys.stream()
                                .map(key -> key.sign(next.getSignedMessage()))
                                .toList()));
    }

    private ClientSession openSession(int member) throws Exception {
        network.createEndpoint(network.authorities.get(member).issueClient(0))
                .connect(0, 0, this)
                .get();
        return TestNetwork.takeNext(accepted);
    }
}
