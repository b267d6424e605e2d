package org.balvane.auditlog.gateway.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.balvane.auditlog.gateway.GatewayMetrics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs appends with invalid input, because a shipper may not show the response to anyone. Thread-safe. */
final class InputProblemLog {
    /** The response header of a batch that was saved in spite of invalid records. */
    static final String HEADER = "Record-Problems";

    private static final Logger LOG = LoggerFactory.getLogger(InputProblemLog.class);
    private static final String SOURCE = "http";
    private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

    private final GatewayMetrics metrics;
    private final Map<String, Long> loggedNanosBySummary = new HashMap<>();

    InputProblemLog(GatewayMetrics metrics) {
        this.metrics = metrics;
        metrics.addSource(SOURCE);
    }

    /** Replaces the characters that could end a header or a log line. */
    static String toPrintable(String text) {
        return text.replaceAll("[^ -~]", "?");
    }

    /** Logs at most one line per {@code caller} and {@code status} in each interval. {@code detail} must not quote a record. */
    synchronized void recordProblem(String caller, int status, String detail) {
        metrics.recordSourceProblem(SOURCE);
        String summary = "An append of caller " + caller + " has invalid input and got status " + status;
        Long loggedNanos = loggedNanosBySummary.get(summary);
        if (loggedNanos == null || System.nanoTime() - loggedNanos >= LOG_INTERVAL.toNanos()) {
            loggedNanosBySummary.put(summary, System.nanoTime());
            LOG.warn("{}: {}", summary, toPrintable(detail));
        }
    }
}
