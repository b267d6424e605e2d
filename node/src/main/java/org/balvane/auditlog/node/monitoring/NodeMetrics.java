package org.balvane.auditlog.node.monitoring;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.ReplicaStatus;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.custody.CustodyService;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerVersion;
import org.balvane.auditlog.format.Release;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.Standing;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.api.RefusalReason;

/** A node's Prometheus metrics. Gauges are set on the replica's thread just before each scrape. */
public final class NodeMetrics {
    static final String PREFIX = "auditlog_";
    private static final double NANOS_PER_SECOND = 1e9;

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Gauge> gauges = new HashMap<>();
    private final Counter blocks = createCounter("blocks", "Blocks checkpointed");
    private final Counter payloadBytes = createCounter("payload_bytes", "Payload bytes checkpointed");
    private final Counter termChanges = createCounter("term_changes", "Terms ended", "cause");
    private final Counter warnings =
            createCounter("warnings", "Rejected peer messages and other anomalies", "kind", "member");
    private final Counter refusals = createCounter("refusals", "Client requests refused", "reason");
    private final Counter replicaFailures =
            createCounter("replica_failures", "Storage or internal failures that stopped the replica", "cause");
    private final Counter damageReports = createCounter("damage_reports", "Times that stored data was found damaged");
    private final Histogram syncSeconds = Histogram.builder()
            .name(PREFIX + "sync_seconds")
            .help("Time from a write until it is durable")
            .labelNames("kind")
            .classicOnly()
            .classicExponentialUpperBounds(0.000_25, 2, 16)
            .withoutExemplars()
            .register(registry);
    private final LatencyMetrics latencies = new LatencyMetrics(registry);
    private long checkpointNanos = System.nanoTime();
    private boolean hasJvmMetrics;

    public NodeMetrics(Counters transportCounters) {
        for (Counters.Counter counter : Counters.Counter.values()) {
            CounterWithCallback.builder()
                    .name(PREFIX + "transport_" + formatLabel(counter))
                    .help(counter.getDescription())
                    .callback(callback -> callback.call((double) transportCounters.get(counter)))
                    .register(registry);
        }
        getGauge("release", "1, with the node's release as a label", "release")
                .labelValues(Release.NAME)
                .set(1);
        getGauge("newest_ledger_version", "The newest ledger version that the release implements")
                .set(LedgerVersion.NEWEST);
        replicaFailures.initLabelValues("storage");
        replicaFailures.initLabelValues("internal");
    }

    public LatencyMetrics getLatencies() {
        return latencies;
    }

    public void recordCheckpoint(List<Block> checkpointedBlocks) {
        checkpointNanos = System.nanoTime();
        blocks.inc(checkpointedBlocks.size());
        checkpointedBlocks.forEach(
                block -> payloadBytes.inc(block.encodedPayload().length()));
    }

    public void recordTermChange(TermChange change) {
        boolean isRenewal = change.handover() == Handover.ROLLBACK;
        termChanges
                .labelValues(formatLabel(isRenewal ? change.handover() : change.cause()))
                .inc();
    }

    public void recordWarning(String kind, int member) {
        warnings.labelValues(kind, Integer.toString(member)).inc();
    }

    public void recordRefusal(RefusalReason reason) {
        refusals.labelValues(formatLabel(reason)).inc();
    }

    public void recordReplicaFailure(boolean isStorageFailure) {
        replicaFailures.labelValues(isStorageFailure ? "storage" : "internal").inc();
    }

    public void recordDamage() {
        damageReports.inc();
    }

    /** Returns {@code onDurable}, extended to record the time from this call. */
    public Runnable measureSync(String kind, Runnable onDurable) {
        long startNanos = System.nanoTime();
        return () -> {
            syncSeconds.labelValues(kind).observe((System.nanoTime() - startNanos) / NANOS_PER_SECOND);
            onDurable.run();
        };
    }

    public void updateNode(Health health, boolean hasStorageFailed, long freeDiskBytes, Instant tlsExpiry) {
        getGauge("ready", "1 if the node takes appends").set(health.ready() ? 1 : 0);
        getGauge("leader", "The leader's member number, or -1").set(health.leader());
        getGauge("is_leader", "1 if this node leads").set(health.leader() == health.member() ? 1 : 0);
        getGauge("storage_failed", "1 while the node cannot write to its disk").set(hasStorageFailed ? 1 : 0);
        getGauge("disk_free_bytes", "Usable space at the data directory").set((double) freeDiskBytes);
        getGauge("tls_expiry_timestamp_seconds", "When the TLS certificate expires")
                .set((double) tlsExpiry.getEpochSecond());
        getGauge("checkpoint_age_seconds", "Time since the last certified checkpoint, or since the start")
                .set((System.nanoTime() - checkpointNanos) / NANOS_PER_SECOND);
    }

    public void updateUpgradeConsent(UpgradeConsent consent) {
        getGauge("consented_ledger_version", "The ledger version to which the operator consents, or 0")
                .set(consent.version());
    }

    public void updateVotingPeerCount(int peerCount) {
        getGauge("voting_peers", "Peers whose votes keep up with the checkpoints")
                .set(peerCount);
    }

    public void updateDatagramPeerCount(int peerCount) {
        getGauge("datagram_peers", "Peers that datagrams reach").set(peerCount);
    }

    public void updateReplica(ReplicaStatus status, LedgerState state, long missingBlockCount) {
        getGauge("missing_blocks", "Old blocks that await backfill or repair").set((double) missingBlockCount);
        getGauge("epoch", "The configuration epoch").set(status.epoch());
        getGauge("ledger_version", "The active ledger version").set(state.getVersion());
        getGauge("term", "The current term").set((double) status.term());
        getGauge("reachable_peers", "Peers heard from recently")
                .set(status.reachablePeers().size());
        getGauge("quorum", "Nodes that a checkpoint needs")
                .set(state.getConfigurations().getNewest().getQuorum());
        getGauge("queued_bytes", "Bundles that wait at this node").set((double) status.queuedBytes());
        getGauge("certified_height", "The newest checkpoint known, which may not be applied yet")
                .set((double) status.certifiedHeight());
        getGauge("height", "Checkpointed blocks in the log")
                .set((double) state.getHeader().height());
        getGauge("tree_size", "Checkpointed entries in the log")
                .set((double) state.getHeader().treeSize());
        for (int member : state.getConfigurations().getNewest().extension().retired()) {
            Stream.of("member_score", "member_eligible", "member_banned")
                    .map(gauges::get)
                    .filter(Objects::nonNull)
                    .forEach(gauge -> gauge.remove(Integer.toString(member)));
        }
        for (int member : state.getConfigurations().getNewest().getVoters()) {
            Standing standing = state.getStanding(member);
            setMemberGauge("member_score", "A member's score, 0 to 100", member, standing.score());
            setMemberGauge("member_eligible", "1 if a member may lead", member, standing.eligible() ? 1 : 0);
            setMemberGauge("member_banned", "1 if a member is banned", member, standing.banned() ? 1 : 0);
        }
    }

    public void updateCustody(LedgerState state, CustodyService custody) {
        CertifiedRanges ranges = state.getRanges();
        getGauge("coded_size", "Entries under a custody certificate")
                .set((double) ranges.coded().endIndex());
        getGauge("expired_size", "Entries that the retention policy has deleted")
                .set((double) ranges.expired().endIndex());
        getGauge("coded_ranges", "Ranges under a custody certificate")
                .set((double) ranges.coded().getCount());
        getGauge("custody_holders", "Current members that have certified a fragment of every coded range")
                .set(ranges.holders().size());
        getGauge("failed_challenges", "Members that did not supply the fragment that this node last asked for")
                .set(custody.getFailedMembers().size());
        getGauge("missing_fragments", "Coded ranges whose fragment awaits repair")
                .set((double) custody.countMissingFragments());
        getGauge("coding_delay_seconds", "How much longer than the policy allows full copies have stayed")
                .set(custody.getDelayMillis() / 1000.0);
    }

    public void updateAnchor(int shard, long treeSize) {
        getGauge("anchored_tree_size", "Entries of another shard that this shard has anchored", "shard")
                .labelValues(Integer.toString(shard))
                .set((double) treeSize);
    }

    public synchronized MetricSnapshots scrape() {
        // These load the JMX classes, which a node that is never scraped does not need.
        if (!hasJvmMetrics) {
            hasJvmMetrics = true;
            ProcessMetrics.builder().register(registry);
            JvmMemoryMetrics.builder().register(registry);
            JvmGarbageCollectorMetrics.builder().register(registry);
        }
        return registry.scrape();
    }

    private void setMemberGauge(String name, String help, int member, int value) {
        getGauge(name, help, "member").labelValues(Integer.toString(member)).set(value);
    }

    private Gauge getGauge(String name, String help, String... labelNames) {
        return gauges.computeIfAbsent(
                name,
                _ -> Gauge.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .labelNames(labelNames)
                        .withoutExemplars()
                        .register(registry));
    }

    private Counter createCounter(String name, String help, String... labelNames) {
        return Counter.builder()
                .name(PREFIX + name)
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }

    public static String formatLabel(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
