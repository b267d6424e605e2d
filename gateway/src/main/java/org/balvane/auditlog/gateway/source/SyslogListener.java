package org.balvane.auditlog.gateway.source;

import io.netty.handler.ssl.JdkSslContext;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.ServerTls;
import org.balvane.auditlog.gateway.Supervisor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes RELP and plain syslog over mutual TLS on one port, with one virtual thread per sender. A full spool stops reading, which
 * holds senders back.
 */
final class SyslogListener {
    static final String SOURCE = "syslog";

    private static final Logger LOG = LoggerFactory.getLogger(SyslogListener.class);
    private static final int MAX_CONNECTION_COUNT = 2048;
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

    private final ServerSocket server = new ServerSocket();
    private final ServerTls tls;
    private final SourceContext context;
    private final Semaphore connectionSlots = new Semaphore(MAX_CONNECTION_COUNT);
    private final Set<SSLSocket> senders = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> expirySecondsBySubject = new ConcurrentHashMap<>();
    private final SourceWatch watch;
    private final ContinuityCheck continuity;
    private final RefusedSenders refusedSenders;

    SyslogListener(
            GatewaySettings.Syslog settings,
            ServerTls tls,
            SourceContext context,
            ContinuityCheck continuity,
            Supervisor supervisor)
            throws IOException {
        this.tls = tls;
        this.context = context;
        this.continuity = continuity;
        watch = new SourceWatch(context, SOURCE, SOURCE);
        refusedSenders = new RefusedSenders(tls, context);
        try {
            server.bind(new InetSocketAddress(settings.host(), settings.port()), MAX_CONNECTION_COUNT);
        } catch (IOException e) {
            throw new IOException(
                    "cannot listen on " + settings.host() + ":" + settings.port() + " (syslog): " + e.getMessage(), e);
        }
        context.metrics().addSource(SOURCE);
        context.metrics()
                .addGauge(
                        "sender_tls_expiry_timestamp_seconds",
                        "The earliest expiry among the newest certificates of the senders seen since the start",
                        () -> expirySecondsBySubject.values().stream().reduce(Long.MAX_VALUE, Math::min));
        supervisor.start("syslog-report", this::reportForever);
        supervisor.start("syslog-accept", this::acceptSenders);
    }

    /** Asks the senders to close, and reads what they have sent until they do. */
    void drain() throws IOException, InterruptedException {
        server.close();
        for (SSLSocket sender : senders) {
            try {
                sender.shutdownOutput();
            } catch (IOException e) {
                LOG.debug("The sender has closed already", e);
            }
        }
        if (!connectionSlots.tryAcquire(MAX_CONNECTION_COUNT, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
            LOG.info("{} syslog senders are still connected", senders.size());
        }
    }

    private void reportForever() throws InterruptedException {
        while (!server.isClosed()) {
            // A listener that never had a sender has no gaps.
            if (watch.getFirstMillis() != 0) {
                watch.recordWatching();
            }
            refusedSenders.reportRefusals();
            context.problems()
                    .setProblems(
                            SOURCE,
                            "connections",
                            connectionSlots.hasQueuedThreads() && !server.isClosed()
                                    ? Set.of("all " + MAX_CONNECTION_COUNT
                                            + " connections are in use, so further senders wait")
                                    : Set.of());
            Thread.sleep(REPORT_INTERVAL);
        }
    }

    private void acceptSenders() throws InterruptedException {
        while (!server.isClosed()) {
            connectionSlots.acquire();
            try {
                Socket socket = server.accept();
                Thread.startVirtualThread(() -> serveSender(socket));
            } catch (IOException e) {
                connectionSlots.release();
                if (!server.isClosed()) {
                    context.reportProblem(SOURCE, "cannot accept a connection: " + e.getMessage());
                    Thread.sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void serveSender(Socket socket) {
        try (socket;
                TransportInput transportInput = new TransportInput(socket.getInputStream());
                SSLSocket sender = startTls(socket, transportInput)) {
            senders.add(sender);
            try {
                receiveMessages(socket, transportInput, sender);
            } finally {
                senders.remove(sender);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("The syslog connection from {} failed", socket.getRemoteSocketAddress(), e);
        } finally {
            connectionSlots.release();
        }
    }

    private SSLSocket startTls(Socket socket, TransportInput transportInput) throws IOException {
        socket.setKeepAlive(true);
        socket.setSoTimeout(HANDSHAKE_TIMEOUT_MILLIS);
        SSLSocket sender = (SSLSocket) ((JdkSslContext) tls.getContext())
                .context()
                .getSocketFactory()
                .createSocket(socket, transportInput, true);
        sender.setNeedClientAuth(true);
        try {
            sender.startHandshake();
        } catch (IOException e) {
            refusedSenders.recordFailure(socket.getInetAddress(), e);
            throw e;
        }
        socket.setSoTimeout(0);
        return sender;
    }

    private void receiveMessages(Socket socket, TransportInput transportInput, SSLSocket sender)
            throws IOException, InterruptedException {
        SyslogConnection connection = new SyslogConnection(socket, sender, context);
        X509Certificate certificate = (X509Certificate) sender.getSession().getPeerCertificates()[0];
        expirySecondsBySubject.merge(
                connection.getSubject(), certificate.getNotAfter().toInstant().getEpochSecond(), Math::max);
        refusedSenders.recordSuccess(socket.getInetAddress(), connection.getSubject());
        watch.recordWatching();
        continuity.addKey(SOURCE, connection.getKey());
        try {
            if (RelpReceiver.isSessionStart(connection.getInput())) {
                new RelpReceiver(connection, context).receiveMessages();
                return;
            }
            SyslogFrames frames = new SyslogFrames(connection.getInput());
            for (InputStream frame = frames.openNext(); frame != null; frame = frames.openNext()) {
                connection.submitMessage(connection.readMessage(frame));
            }
            if (transportInput.hasEnded() && connection.hasMessages()) {
                throw new EOFException("the connection ended without a TLS close_notify alert");
            }
        } catch (IOException e) {
            connection.submitGap(connection.reportError(e));
        }
    }
}
