package org.balvane.auditlog.gateway;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.client.AuditLogClient;
import org.balvane.auditlog.client.ClientConfig;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.gateway.store.EarlierProducers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads renewed certificates while the gateway runs. A file that is invalid leaves the previous certificate in use. */
final class CertificateReloader {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateReloader.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    private interface Step {
        void run() throws IOException, CertificateException;
    }

    private final List<Step> steps = new ArrayList<>();

    CertificateReloader(
            GatewayFiles files, List<AuditLogClient> clients, EarlierProducers producers, GatewayMetrics metrics) {
        AtomicLong clientExpiry = new AtomicLong(files.client().getTlsExpiry().getEpochSecond());
        metrics.addGauge(
                "client_tls_expiry_timestamp_seconds",
                "When the certificate that nodes see expires",
                clientExpiry::get);
        clients.forEach(client ->
                steps.add(() -> clientExpiry.set(client.reloadTlsCredentials().getEpochSecond())));
        AtomicLong copiedExpiry = new AtomicLong(clientExpiry.get());
        steps.add(() -> {
            if (copiedExpiry.get() != clientExpiry.get()) {
                producers.updateCredential(ClientConfig.read(
                        files.file().resolveSibling(files.settings().client())));
                copiedExpiry.set(clientExpiry.get());
            }
        });
        List<ServerTls> listeners = files.listServerTls();
        listeners.forEach(listener -> steps.add(listener::reload));
        listeners.forEach(listener -> steps.add(listener::reloadRevocations));
        if (!listeners.isEmpty()) {
            metrics.addGauge(
                    "tls_expiry_timestamp_seconds",
                    "When the listeners' certificate expires",
                    () -> listeners.stream()
                            .mapToLong(listener -> listener.getExpiry().getEpochSecond())
                            .min()
                            .orElseThrow());
        }
    }

    void reloadForever() throws InterruptedException {
        Set<String> reportedProblems = Set.of();
        while (true) {
            Thread.sleep(POLL_INTERVAL);
            Set<String> problems = new HashSet<>();
            for (Step step : steps) {
                try {
                    step.run();
                } catch (IOException | CertificateException | FormatException e) {
                    if (problems.add(e.toString()) && !reportedProblems.contains(e.toString())) {
                        LOG.warn("Keeping the previous TLS certificate: {}", e.toString());
                    }
                }
            }
            reportedProblems = problems;
        }
    }
}
