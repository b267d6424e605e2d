package org.balvane.auditlog.gateway;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import org.balvane.auditlog.format.json.GapNotice;
import org.balvane.auditlog.gateway.store.ReceiptStore;
import org.balvane.auditlog.gateway.store.Spool;

/** The gateway's Prometheus metrics. No label holds anything that a caller sent. */
public final class GatewayMetrics {
    private static final String PREFIX = "auditlog_gateway_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Counter responses = createCounter("responses", "HTTP responses", "status");
    private final Counter sourceRecords =
            createCounter("source_records", "Records taken from syslog and files", "source");
    private final Counter sourceProblems =
            createCounter("source_problems", "Oversize, malformed or unreadable input", "source");
    private final Counter sourceGaps = createCounter("source_gaps", "Gap entries appended", "source");
    private final Gauge lastGapTimes =
            createGauge("source_last_gap_timestamp_seconds", "When the newest gap ended", "source", "cause");
    private final Gauge lastingProblems =
            createGauge("source_lasting_problems", "Unreadable files and refused senders at present", "source");

    GatewayMetrics(GatewayFiles files, ReceiptStore receipts, Map<String, Spool> spools) {
        addCounter("receipts", "Receipts verified and stored", receipts::getStoredCount);
        addSpoolGauge(
                "spool_bytes", "Spooled entries without a receipt", spools, spool -> (double) spool.getByteCount());
        addSpoolGauge("spool_limit_bytes", "The spool's capacity", spools, spool -> (double) spool.getMaxBytes());
        addSpoolGauge(
                "spool_stall_seconds",
                "How long a shard with waiting entries has given no receipt",
                spools,
                spool -> spool.getStallTime().toMillis() / 1000.0);
        addGauge(
                "disk_free_bytes",
                "Free space of the data directory",
                () -> files.getDataDirectory().toFile().getUsableSpace());
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
    }

    void addCounter(String name, String help, LongSupplier value) {
        CounterWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    public void addGauge(String name, String help, LongSupplier value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .callback(callback -> callback.call((double) value.getAsLong()))
                .register(registry);
    }

    /** Starts the counters of {@code source} at 0, so that an alert sees their first increase. */
    public void addSource(String source) {
        sourceRecords.initLabelValues(source);
        sourceProblems.initLabelValues(source);
        sourceGaps.initLabelValues(source);
        lastingProblems.initLabelValues(source);
    }

    public void recordResponse(int status) {
        responses.labelValues(Integer.toString(status)).inc();
    }

    public void recordSourceRecords(String source, int count) {
        sourceRecords.labelValues(source).inc(count);
    }

    public void recordSourceProblem(String source) {
        sourceProblems.labelValues(source).inc();
    }

    public void recordGap(GapNotice gap) {
        sourceGaps.labelValues(gap.source()).inc();
        setLastGap(gap);
    }

    public void setLastGap(GapNotice gap) {
        lastGapTimes.labelValues(gap.source(), gap.cause().getLabel()).set(gap.toMillis() / 1000.0);
    }

    public void setLastingProblemCount(String source, int count) {
        lastingProblems.labelValues(source).set(count);
    }

    public void writeText(OutputStream output) throws IOException {
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
    }

    private Counter createCounter(String name, String help, String label) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(label)
                .withoutExemplars()
                .register(registry);
    }

    private Gauge createGauge(String name, String help, String... labels) {
        return Gauge.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labels)
                .withoutExemplars()
                .register(registry);
    }

    private void addSpoolGauge(String name, String help, Map<String, Spool> spools, ToDoubleFunction<Spool> value) {
        GaugeWithCallback.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames("spool")
                .callback(
                        callback -> spools.forEach((label, spool) -> callback.call(value.applyAsDouble(spool), label)))
                .register(registry);
    }
}
