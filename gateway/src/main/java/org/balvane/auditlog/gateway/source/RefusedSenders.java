package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.security.cert.CertPathValidatorException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.balvane.auditlog.gateway.ServerTls;

/** The syslog senders whose TLS handshakes fail, or whose protocol is not allowed. Each is a lasting problem until it succeeds or stops trying. Thread-safe. */
final class RefusedSenders {
    /** Longer than the longest interval at which rsyslog retries by default. */
    private static final Duration LIFETIME = Duration.ofMinutes(35);

    private static final int MAX_UNKNOWN_SENDER_COUNT = 256;
    private static final int MAX_REASON_LENGTH = 200;

    /** {@code subject} is empty unless a trusted authority issued the sender's certificate. */
    private record Sender(InetAddress address, String subject) {}

    private static final class Refusal {
        final String problem;
        long lastMillis;

        Refusal(String problem) {
            this.problem = problem;
        }
    }

    private final ServerTls tls;
    private final SourceContext context;
    private final Map<Sender, Refusal> refusals = new HashMap<>();

    RefusedSenders(ServerTls tls, SourceContext context) {
        this.tls = tls;
        this.context = context;
    }

    /** Returns the subject of the certificate that caused {@code error} if a trusted authority issued it, or else an empty string. */
    String findSubject(IOException error) {
        String subject = "";
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertPathValidatorException invalid && invalid.getCertPath() != null) {
                subject = Objects.requireNonNullElse(tls.findCertifiedSubject(invalid.getCertPath()), "");
            }
        }
        return subject;
    }

    /** Returns whether {@code error} is a refusal. It is none if the peer left or timed out, as a load balancer's probe does. */
    boolean recordFailure(InetAddress address, String subject, IOException error) {
        Throwable rootCause = error;
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            rootCause = cause;
        }
        if (!(error instanceof SSLException)
                || rootCause instanceof EOFException
                || rootCause instanceof SocketException
                || rootCause instanceof SocketTimeoutException) {
            return false;
        }
        String reason = String.valueOf(rootCause.getMessage()).replaceAll("\\p{Cntrl}", " ");
        addRefusal(
                new Sender(address, subject),
                "refused the connection from " + address.getHostAddress()
                        + (subject.isEmpty() ? "" : " with the invalid certificate of " + subject) + ": "
                        + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)));
        return true;
    }

    /** Records a sender that has aborted its connection right after the handshake. */
    void recordAbort(InetAddress address, String subject) {
        addRefusal(
                new Sender(address, subject),
                subject + " at " + address.getHostAddress()
                        + " aborted its connection after the TLS handshake. If it is an"
                        + " rsyslog that rejects the gateway's certificate, it discards messages until it is restarted");
    }

    void recordPlainSyslog(InetAddress address, String subject) {
        addRefusal(
                new Sender(address, subject),
                "refused the plain syslog of " + subject + " at " + address.getHostAddress()
                        + ", which can lose messages; send RELP, or set syslog.allow_plain = true");
    }

    /** A refusal without a certified subject remains, because nothing shows that this is the same sender. */
    synchronized void recordSuccess(InetAddress address, String subject) {
        refusals.remove(new Sender(address, subject));
    }

    synchronized void reportRefusals() {
        long nowMillis = System.currentTimeMillis();
        refusals.values().removeIf(refusal -> nowMillis - refusal.lastMillis > LIFETIME.toMillis());
        context.problems()
                .setProblems(
                        SyslogListener.SOURCE,
                        SyslogListener.SOURCE,
                        refusals.values().stream()
                                .map(refusal -> refusal.problem)
                                .collect(Collectors.toSet()));
    }

    private synchronized void addRefusal(Sender sender, String problem) {
        if (!sender.subject().isEmpty() || refusals.containsKey(sender) || refusals.size() < MAX_UNKNOWN_SENDER_COUNT) {
            refusals.computeIfAbsent(sender, _ -> new Refusal(problem)).lastMillis = System.currentTimeMillis();
        }
    }
}
