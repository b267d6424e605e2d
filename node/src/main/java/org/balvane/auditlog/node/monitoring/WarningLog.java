package org.balvane.auditlog.node.monitoring;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts every warning about a peer, and logs few enough that a peer cannot fill the disk. Not thread-safe. */
public final class WarningLog {
    private static final Logger LOG = LoggerFactory.getLogger(WarningLog.class);
    private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(1);

    private record Source(String kind, int member) {}

    private final NodeMetrics metrics;
    private final Map<Source, Long> lastLogNanos = new HashMap<>();

    public WarningLog(NodeMetrics metrics) {
        this.metrics = metrics;
    }

    public void report(String kind, int member, String detail) {
        metrics.recordWarning(kind, member);
        Source source = new Source(kind, member);
        Long lastNanos = lastLogNanos.get(source);
        if (lastNanos == null || System.nanoTime() - lastNanos >= REPEAT_INTERVAL.toNanos()) {
            lastLogNanos.put(source, System.nanoTime());
            LOG.warn("{}, member {}: {}", kind, member, detail.replaceAll("\\p{Cc}", "?"));
        }
    }
}
