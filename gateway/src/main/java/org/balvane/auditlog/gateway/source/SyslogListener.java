package org.balvane.auditlog.gateway.source;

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
import jdk.net.ExtendedSocketOptions;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.ServerTls;
import org.balvane.auditlog.gateway.Supervisor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes RELP and, if the settings allow it, plain syslog over mutual TLS on one port, with one virtual thread per sender. A full spool stops reading, which
 * holds senders back.
 */
final class SyslogListener {
    static final String SOURCE = "syslog";

    private static final Logger LOG = LoggerFactory.getLogger(SyslogListener.class);
    private static final int MAX_CONNECTION_COUNT = 2048;
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);
    private static final int KEEPALIVE_IDLE_SECONDS = 20;
    private static final int KEEPALIVE_INTERVAL_SECONDS = 60;
    /** The maximum of Linux. */
    private static final int KEEPALIVE_PROBE_COUNT = 127;

    private final ServerSocket server = new ServerSocket();
    private final SourceContext context;
    private final Semaphore connectionSlots = new Semaphore(MAX_CONNECTION_COUNT);
    private final ServerTls tls;

    /** Each sender's TLS socket, with the TCP socket below it. */
    private final Map<SSLSocket, Socket> senders = new ConcurrentHashMap<>();

    private final Map<String, Long> expirySecondsBySubject = new ConcurrentHashMap<>();
    private final SourceWatch watch;
    private final boolean allowsPlain;
    private final RefusedSenders refusedSenders;
    private final PendingGaps pendingGaps;
    private final SyslogSessions sessions;
    private final SyslogHandshakes handshakes;
    private volatile boolean isWaitingForSlot;

    SyslogListener(GatewaySettings.Syslog settings, ServerTls tls, SourceContext context, Supervisor supervisor)
            throws IOException, InterruptedException {
        this.context = context;
        this.tls = tls;
        allowsPlain = settings.allowPlain();
        watch = new SourceWatch(context, SOURCE, SOURCE);
        refusedSenders = new RefusedSenders(tls, context);
        pendingGaps = new PendingGaps(context);
        sessions = new SyslogSessions(context, pendingGaps);
        handshakes = new SyslogHandshakes(settings, tls, refusedSenders, sessions);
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
        supervisor.start("syslog-gaps", this::submitGapsForever);
        supervisor.start("syslog-report", this::reportForever);
        supervisor.start("syslog-accept", this::acceptSenders);
    }

    /** Asks the senders to close, and reads what they have sent until they do. */
    void drain() throws IOException, InterruptedException {
        server.close();
        for (SSLSocket sender : senders.keySet()) {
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

    private void submitGapsForever() throws InterruptedException {
        while (!server.isClosed()) {
            // A listener that never had a sender has no gaps.
            if (watch.getFirstMillis() != 0) {
                watch.recordWatching();
            }
            sessions.expireSuspendedSessions();
            pendingGaps.submitDueGaps();
            Thread.sleep(REPORT_INTERVAL);
        }
    }

    private void reportForever() throws InterruptedException {
        while (!server.isClosed()) {
            closeRevokedSenders();
            refusedSenders.reportRefusals();
            context.problems()
                    .setProblems(
                            SOURCE,
                            "certificate",
                            handshakes.findCertificateProblem().map(Set::of).orElse(Set.of()));
            context.problems()
                    .setProblems(
                            SOURCE,
                            "connections",
                            isWaitingForSlot && !server.isClosed()
                                    ? Set.of("all " + MAX_CONNECTION_COUNT
                                            + " connections are in use, so further senders wait")
                                    : Set.of());
            Thread.sleep(REPORT_INTERVAL);
        }
    }

    private void closeRevokedSenders() {
        senders.forEach((sender, socket) -> {
            try {
                if (tls.isRevoked(sender.getSession().getPeerCertificates())) {
                    socket.close();
                }
            } catch (IOException e) {
                LOG.debug("Cannot close the connection of a revoked sender", e);
            }
        });
    }

    private void acceptSenders() throws InterruptedException {
        while (!server.isClosed()) {
            try {
                Socket socket = server.accept();
                acquireSlot();
                Thread.startVirtualThread(() -> serveSender(socket));
            } catch (IOException e) {
                if (!server.isClosed()) {
                    context.reportProblem(SOURCE, "cannot accept a connection: " + e.getMessage());
                    Thread.sleep(ACCEPT_RETRY_DELAY);
                }
            }
        }
    }

    private void acquireSlot() throws InterruptedException {
        boolean hasSlot = connectionSlots.tryAcquire();
        while (!hasSlot) {
            handshakes.evictHandshake();
            hasSlot = connectionSlots.tryAcquire(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            isWaitingForSlot = !hasSlot;
        }
    }

    private void serveSender(Socket socket) {
        long startMillis = System.currentTimeMillis();
        try (socket;
                TransportInput transportInput = new TransportInput(socket.getInputStream());
                SSLSocket sender = handshakes.startTls(socket, transportInput, startMillis)) {
            senders.put(sender, socket);
            try {
                receiveMessages(socket, transportInput, sender, startMillis);
            } finally {
                senders.remove(sender);
            }
        } catch (IOException | InterruptedException e) {
            LOG.debug("The syslog connection from {} failed", socket.getRemoteSocketAddress(), e);
        } finally {
            connectionSlots.release();
        }
    }

    private void receiveMessages(Socket socket, TransportInput transportInput, SSLSocket sender, long startMillis)
            throws IOException, InterruptedException {
        X509Certificate certificate = (X509Certificate) sender.getSession().getPeerCertificates()[0];
        String subject = certificate.getSubjectX500Principal().getName();
        SyslogSession session = sessions.openSession(socket.getInetAddress(), subject, startMillis);
        expirySecondsBySubject.merge(
                subject, certificate.getNotAfter().toInstant().getEpochSecond(), Math::max);
        refusedSenders.recordSuccess(socket.getInetAddress(), subject);
        SyslogConnection connection = null;
        try {
            connection = new SyslogConnection(socket, sender, context, sessions, session);
            enableKeepalive(socket);
            watch.recordWatching();
            if (connection.waitForData() && RelpReceiver.isSessionStart(connection.getInput())) {
                sessions.recordRelpStart(session);
                if (!new RelpReceiver(connection, context).receiveMessages()) {
                    sessions.recordUncleanEnd(
                            session, subject + " ended its RELP session without an acknowledged close command");
                    return;
                }
            } else if (allowsPlain || !connection.hasData()) {
                receivePlainMessages(socket, transportInput, connection);
            } else {
                // After a reset, the sender's next write fails.
                socket.setSoLinger(true, 0);
                refusedSenders.recordPlainSyslog(socket.getInetAddress(), subject);
                sessions.recordFailedHandshake(socket.getInetAddress(), subject, Cause.SENDER_REFUSED, startMillis);
            }
            sessions.recordCleanEnd(session);
        } catch (IOException e) {
            sessions.recordUncleanEnd(session, connection == null ? e.toString() : connection.reportError(e));
            if (connection != null
                    && !connection.hasData()
                    && System.currentTimeMillis() - startMillis < SyslogHandshakes.TIMEOUT.toMillis()) {
                refusedSenders.recordAbort(socket.getInetAddress(), subject);
            }
        }
    }

    /** A restarted host answers the next probe with a reset. A partition breaks an idle connection only after over 2 hours. */
    private static void enableKeepalive(Socket socket) throws IOException {
        socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_SECONDS);
        socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_PROBE_COUNT);
        socket.setKeepAlive(true);
    }

    private static void receivePlainMessages(Socket socket, TransportInput transportInput, SyslogConnection connection)
            throws IOException, InterruptedException {
        // After a FIN the sender's next write succeeds and is lost. After a reset it fails, also if the gateway is
        // killed.
        socket.setSoLinger(true, 0);
        SyslogFrames frames = new SyslogFrames(connection.getInput());
        for (InputStream frame = frames.openNext(); frame != null; frame = frames.openNext()) {
            connection.submitMessage(connection.readMessage(frame));
        }
        if (transportInput.hasEnded()) {
            throw new EOFException("the connection ended without a TLS close_notify alert");
        }
        socket.setSoLinger(false, 0);
    }
}
