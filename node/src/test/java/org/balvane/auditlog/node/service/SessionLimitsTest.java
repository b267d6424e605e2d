package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.transport.Acceptor;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.Endpoint;
import org.balvane.auditlog.transport.Sockets;
import org.balvane.auditlog.transport.TestNetwork;
import org.balvane.auditlog.transport.tls.Identity;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limits that the sessions of several members share. */
final class SessionLimitsTest implements ConnectionHandler {
    private final TestNetwork network = new TestNetwork(4, 1);
    private final BlockingQueue<ClientSession> accepted = new LinkedBlockingQueue<>();

    @BeforeEach
    void startServer() throws Exception {
        ServiceHost host =
                new ServiceHost(0, network.getEventLoop(), Runnable::run, Runnable::run, () -> network.chain, _ -> {});
        ResponseBudget budget = new ResponseBudget();
        Acceptor acceptor = connection -> {
            accepted.add(new ClientSession(connection, host, budget));
            return this;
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
    public void onMessage(Connection source, int channel, Bytes frame) {}

    @Override
    public void onClosed(Connection source, String reason) {}

    private ClientSession openSession(int member) throws Exception {
        network.createEndpoint(network.authorities.get(member).issueClient(0))
                .connect(0, 0, this)
                .get();
        return TestNetwork.takeNext(accepted);
    }
}
