package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.SocketException;
import java.security.cert.CertPathValidatorException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import javax.net.ssl.SSLException;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.ServerTls;

/** The syslog senders whose TLS handshakes fail. Each is a lasting problem until it succeeds or stops trying. Thread-safe. */
final class RefusedSenders {
    /** Longer than the longest interval at which rsyslog retries by default. */
    private static final Duration LIFETIME = Duration.ofMinutes(35);

    private static final Duration GAP_INTERVAL = Duration.ofMinutes(15);
    private static final int MAX_UNKNOWN_SENDER_COUNT = 256;
    private static final int MAX_REASON_LENGTH = 200;

    /** {@code subject} is empty unless a trusted authority issued the sender's certificate. */
    private record Sender(InetAddress address, String subject) {}

    private static final class Refusal {
        final String problem;
        long lastMillis;
        /** The end of the last gap entry, or 0. */
        long gapMillis;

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

    /** Ignores a peer that only connects and leaves, as a load balancer's probe does. */
    void recordFailure(InetAddress address, IOException error) {
        String subject = "";
        Throwable rootCause = error;
        for (Throwable cause = error; cause != null; cause = cause.getCause()) {
            rootCause = cause;
            if (cause instanceof CertPathValidatorException invalid && invalid.getCertPath() != null) {
                subject = Objects.requireNonNullElse(tls.findCertifiedSubject(invalid.getCertPath()), "");
            }
        }
        if (error instanceof SSLException
                && !(rootCause instanceof EOFException || rootCause instanceof SocketException)) {
            addRefusal(
                    new Sender(address, subject),
                    String.valueOf(rootCause.getMessage()).replaceAll("\\p{Cntrl}", " "));
        }
    }

    void recordSuccess(InetAddress address, String subject) throws InterruptedException {
        SourceBatch batch = new SourceBatch(context, SyslogListener.SOURCE);
        synchronized (this) {
            refusals.remove(new Sender(address, ""));
            Refusal refusal = refusals.remove(new Sender(address, subject));
            if (refusal != null) {
                addGap(batch, refusal);
            }
        }
        batch.submit();
    }

    /**
     * Publishes the problems, and appends the gap entries that are due. In TLS 1.3 a sender writes before it learns of its
     * refusal, so those messages are lost. Only the holder of a genuine certificate causes a gap entry.
     */
    void reportRefusals() throws InterruptedException {
        SourceBatch batch = new SourceBatch(context, SyslogListener.SOURCE);
        synchronized (this) {
            long nowMillis = System.currentTimeMillis();
            refusals.forEach((sender, refusal) -> {
                if (!sender.subject().isEmpty() && nowMillis - refusal.gapMillis > GAP_INTERVAL.toMillis()) {
                    addGap(batch, refusal);
                }
            });
            refusals.values().removeIf(refusal -> nowMillis - refusal.lastMillis > LIFETIME.toMillis());
            context.problems()
                    .setProblems(
                            SyslogListener.SOURCE,
                            SyslogListener.SOURCE,
                            refusals.values().stream()
                                    .map(refusal -> refusal.problem)
                                    .collect(Collectors.toSet()));
        }
        batch.submit();
    }

    private synchronized void addRefusal(Sender sender, String reason) {
        if (!sender.subject().isEmpty() || refusals.containsKey(sender) || refusals.size() < MAX_UNKNOWN_SENDER_COUNT) {
            String problem = "refused the connection from " + sender.address().getHostAddress()
                    + (sender.subject().isEmpty() ? "" : " with the invalid certificate of " + sender.subject()) + ": "
                    + reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH));
            refusals.computeIfAbsent(sender, _ -> new Refusal(problem)).lastMillis = System.currentTimeMillis();
        }
    }

    private static void addGap(SourceBatch batch, Refusal refusal) {
        if (refusal.lastMillis > refusal.gapMillis) {
            batch.addGap(
                    Cause.SENDER_REFUSED,
                    refusal.gapMillis == 0 ? refusal.lastMillis : refusal.gapMillis,
                    refusal.problem);
            refusal.gapMillis = System.currentTimeMillis();
        }
    }
}
