package org.balvane.auditlog.testkit.faults.probe;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.util.concurrent.ExecutionException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.launcher.NodeId;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.ConnectionHandler;
import org.balvane.auditlog.transport.api.Envelope;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;

/** Readers that ask for large pages and then stop reading from their sockets. They last until the observer closes. */
public final class StalledReaders implements ConnectionHandler {
    private static final int FIRST_CLIENT_NUMBER = 2000;
    private static final int REQUESTS_PER_READER = 4;
    private static final int PAGE_BYTES = 4 << 20;

    private StalledReaders() {}

    /** Connects {@code readerCount} readers, each with a credential of its own, spread over all members. */
    public static void connectReaders(Observer observer, NodeId node, int readerCount, int memberCount)
            throws IOException, CertificateException, ExecutionException, InterruptedException {
        for (int reader = 0; reader < readerCount; reader++) {
            var endpoint = observer.createEndpoint(reader % memberCount, FIRST_CLIENT_NUMBER + reader);
            endpoint.connect(node.member(), node.shard(), new StalledReaders())
                    .thenAcceptAsync(StalledReaders::stall, endpoint.getEventLoop())
                    .get();
        }
    }

    @Override
    public void onMessage(Connection connection, int channel, Bytes message) {}

    @Override
    public void onClosed(Connection connection, String reason) {}

    private static void stall(Connection connection) {
        connection.pauseReading();
        for (int requestId = 1; requestId <= REQUESTS_PER_READER; requestId++) {
            Request request = new Request.Read(new Freshness(0, true), 0, PAGE_BYTES, false);
            connection.send(new Envelope<>(requestId, request).encode(Request.CODEC));
        }
    }
}
