package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.testkit.simulator.resources.LinkQueue;

/**
 * The figures of one case, and the criteria that the package Javadoc defines.
 *
 * @param measured the increase of the counters in the measured period
 * @param latencies of the entries created in that period
 * @param electionCount over the whole run, like {@code handoverCount}
 */
record SweepResult(
        CasePlan plan,
        Totals measured,
        Recorder.Sample latencies,
        int electionCount,
        int handoverCount,
        boolean isLeaderReplaced,
        int drainSeconds,
        int recoverySeconds,
        String timeline) {
    static final int NEVER = Integer.MAX_VALUE;

    /** Allows for the entries that are in flight at the two ends of the measured period. */
    private static final double CARRIED_SHARE = 0.95;

    /** The part of its equal share that a shard or a competing flow must get. */
    private static final double FAIR_SHARE = 0.5;

    private static final int MAX_RECOVERY_SECONDS = 5;

    double getThroughput() {
        return (double) measured.getReceiptCount() / plan.options().measuredSeconds;
    }

    /** Returns the share of its link that a competing flow got. */
    double getFlowShare() {
        return measured.flowBytes()
                / getMeasuredMillis()
                / plan.parameters().linkMegabits()
                / LinkQueue.BYTES_PER_MILLISECOND_PER_MEGABIT;
    }

    double getCoresPerNode() {
        return (measured.eventLoopMillis() + measured.computeMillis()) / getMeasuredMillis();
    }

    /** Returns the names of the criteria that the case fails. */
    List<String> findFailures() {
        Variant variant = plan.parameters().variant();
        Map<String, Boolean> criteria = new LinkedHashMap<>();
        if (variant == Variant.LEADER) {
            criteria.put("leader-kept", isLeaderReplaced || plan.offeredRate() <= plan.narrowCapacity());
        }
        criteria.put("term-changes", electionCount + handoverCount <= (variant == Variant.LEADER ? 1 : 0));
        criteria.put(
                "throughput",
                getThroughput()
                        >= Math.min(CARRIED_SHARE * plan.offeredRate(), CasePlan.REQUIRED_SHARE * plan.capacity()));
        criteria.put("light-p99", latencies.light().getPercentile(99) < plan.getMaxLatencyMillis());
        criteria.put("recovery", plan.options().skipsRecovery || recoverySeconds <= MAX_RECOVERY_SECONDS);
        switch (variant) {
            case BURST -> criteria.put("burst", latencies.all().getPercentile(99) < plan.getMaxLatencyMillis());
            case SHARED -> criteria.put("shard-share", getMinShardShare() >= FAIR_SHARE / plan.settings().shardCount);
            case TCP -> criteria.put("tcp-share", getFlowShare() >= FAIR_SHARE / 2);
            default -> {}
        }
        return criteria.entrySet().stream()
                .filter(entry -> !entry.getValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    @Override
    public String toString() {
        List<String> failures = findFailures();
        double entryBytes = (double) Math.max(1, measured.getReceiptCount()) * Capacity.ENTRY_BYTES;
        List<Long> transportBytes =
                measured.transportBytesByMember().stream().sorted().toList();
        String share = switch (plan.parameters().variant()) {
            case SHARED -> " min-shard-share=%.2f".formatted(getMinShardShare());
            case TCP -> " tcp-share=%.2f".formatted(getFlowShare());
            default -> "";
        };
        return ("%s %s | offered=%.0f throughput=%.0f capacity=%.0f ratio=%.2f elections=%d handovers=%d p50/p99=%s"
                        + " light=%s drops=%d drain=%s recovery=%s cores=%.2f%s transport=%.2f/%.2f busiest=%.2f sent=%s"
                        + " blocks=%.1f per-block=%s")
                .formatted(
                        failures.isEmpty() ? "PASS" : "FAIL(" + String.join(",", failures) + ")",
                        plan.parameters(),
                        plan.offeredRate(),
                        getThroughput(),
                        plan.capacity(),
                        getThroughput() / plan.capacity(),
                        electionCount,
                        handoverCount,
                        latencies.all(),
                        latencies.light(),
                        measured.droppedPacketCount(),
                        formatSeconds(drainSeconds),
                        formatSeconds(recoverySeconds),
                        getCoresPerNode(),
                        share,
                        transportBytes.get(transportBytes.size() / 2) / entryBytes,
                        transportBytes.getLast() / entryBytes,
                        Collections.max(measured.uplinkBytesByMember()) / entryBytes,
                        measured.formatWireBytes(entryBytes * plan.parameters().memberCount(), "%.2f"),
                        (double) measured.blockCount() / plan.options().measuredSeconds,
                        measured.formatOperationsPerBlock(plan.parameters().memberCount()));
    }

    private double getMeasuredMillis() {
        return 1000.0 * plan.options().measuredSeconds;
    }

    private double getMinShardShare() {
        return (double) Collections.min(measured.receiptCountsByShard()) / Math.max(1, measured.getReceiptCount());
    }

    private String formatSeconds(int seconds) {
        if (plan.options().skipsRecovery) {
            return "-";
        }
        return seconds == NEVER ? "never" : seconds + "s";
    }
}
