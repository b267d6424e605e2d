package org.balvane.auditlog.gateway.source;

import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.ServerTls;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the TLS handshakes of the syslog listener, and bounds what unauthenticated peers hold. Thread-safe. */
final class SyslogHandshakes {
    /** Limits a whole handshake. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOG = LoggerFactory.getLogger(SyslogHandshakes.class);

    private final GatewaySettings.Syslog settings;
    private final ServerTls tls;
    private final RefusedSenders refusedSenders;
    private final SyslogSessions sessions;
    private final Map<InetAddress, SequencedSet<Socket>> socketsByAddress = new HashMap<>();

    SyslogHandshakes(
            GatewaySettings.Syslog settings, ServerTls tls, RefusedSenders refusedSenders, SyslogSessions sessions) {
        this.settings = settings;
        this.tls = tls;
        this.refusedSenders = refusedSenders;
        this.sessions = sessions;
    }

    /** rsyslog retries after a closed connection, but discards all messages once it has seen an invalid certificate. */
    Optional<String> findCertificateProblem() {
        Instant now = Instant.now();
        return tls.isValidAt(now) && tls.isValidAt(now.plus(TIMEOUT))
                ? Optional.empty()
                : Optional.of(
                        "the certificate in tls.certificate_file is outside its validity period, so new connections are closed; run auditlog renew");
    }

    SSLSocket startTls(Socket socket, TransportInput transportInput, long startMillis)
            throws IOException, InterruptedException {
        Optional<String> problem = findCertificateProblem();
        if (problem.isPresent()) {
            throw new IOException(problem.get());
        }
        SSLSocket sender = (SSLSocket) ((JdkSslContext) tls.getContext())
                .context()
                .getSocketFactory()
                .createSocket(socket, transportInput, true);
        sender.setNeedClientAuth(true);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        AtomicBoolean hasAnsweredHello = new AtomicBoolean();
        transportInput.setReadListener(() -> {
            if (sender.getHandshakeSession() != null) {
                hasAnsweredHello.set(true);
            }
            long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
            if (remainingMillis <= 0) {
                throw new SocketTimeoutException("the TLS handshake took over " + TIMEOUT.toSeconds() + " s");
            }
            socket.setSoTimeout((int) remainingMillis);
        });
        addSocket(socket);
        try {
            sender.startHandshake();
            checkRevocation(socket, sender);
            socket.setSoTimeout(0);
        } catch (IOException e) {
            String subject = refusedSenders.findSubject(e);
            boolean isRefused = refusedSenders.recordFailure(socket.getInetAddress(), subject, e);
            // Until then a peer has no keys, so it has sent no message.
            if (hasAnsweredHello.get() && (!subject.isEmpty() || settings.mayBeSender(socket.getInetAddress()))) {
                sessions.recordFailedHandshake(
                        socket.getInetAddress(),
                        subject,
                        isRefused ? Cause.SENDER_REFUSED : Cause.CONNECTION_BROKEN,
                        startMillis);
            }
            throw e;
        } finally {
            removeSocket(socket);
        }
        transportInput.setReadListener(() -> {});
        return sender;
    }

    /** Follows the handshake, because a resumed session passes no trust manager. */
    private void checkRevocation(Socket socket, SSLSocket sender) throws IOException {
        Certificate[] chain = sender.getSession().getPeerCertificates();
        if (tls.isRevoked(chain)) {
            // After a reset, the sender's next write fails.
            socket.setSoLinger(true, 0);
            try {
                throw new CertPathValidatorException(
                        "tls.revoked_sender_file revokes it",
                        null,
                        CertificateFactory.getInstance("X.509").generateCertPath(List.of(chain)),
                        -1);
            } catch (CertPathValidatorException | CertificateException e) {
                throw new SSLException(e);
            }
        }
    }

    /** Frees a connection slot by closing the oldest handshake of the address that has the most, if it has several. */
    synchronized void evictHandshake() {
        socketsByAddress.values().stream()
                .filter(sockets -> sockets.size() > 1)
                .max(Comparator.comparingInt(SequencedSet::size))
                .ifPresent(sockets -> {
                    try {
                        sockets.removeFirst().close();
                    } catch (IOException e) {
                        LOG.debug("Cannot close a syslog connection", e);
                    }
                });
    }

    private synchronized void addSocket(Socket socket) {
        socketsByAddress
                .computeIfAbsent(socket.getInetAddress(), _ -> new LinkedHashSet<>())
                .add(socket);
    }

    private synchronized void removeSocket(Socket socket) {
        socketsByAddress.computeIfPresent(socket.getInetAddress(), (_, sockets) -> {
            sockets.remove(socket);
            return sockets.isEmpty() ? null : sockets;
        });
    }
}
