package org.balvane.auditlog.node.monitoring;

import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.balvane.auditlog.consensus.AppendStage;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;

/** The histograms that show where an append waits. Only the replica's thread records them. */
public final class LatencyMetrics {
    private static final double[] BOUNDS_SECONDS = {0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10};

    private final Map<AppendStage, DistributionDataPoint> stages = new EnumMap<>(AppendStage.class);
    private final Histogram voteDelays;

    /** By member number, since looking up a label allocates. */
    private final @Nullable DistributionDataPoint[] memberVoteDelays =
            new DistributionDataPoint[Limits.MAX_MEMBER_COUNT];

    LatencyMetrics(PrometheusRegistry registry) {
        Histogram stageSeconds = createHistogram(registry, "stage_seconds", "Time in each stage of an append", "stage");
        for (AppendStage stage : AppendStage.values()) {
            stages.put(stage, stageSeconds.labelValues(NodeMetrics.formatLabel(stage)));
        }
        voteDelays = createHistogram(
                registry, "vote_delay_seconds", "Time from hearing of a block until a peer's commit vote", "member");
    }

    public void recordStage(AppendStage stage, long durationMillis) {
        Objects.requireNonNull(stages.get(stage)).observe(durationMillis / 1000.0);
    }

    public void recordVoteDelay(int member, long delayMillis) {
        DistributionDataPoint delays = memberVoteDelays[member];
        if (delays == null) {
            delays = voteDelays.labelValues(Integer.toString(member));
            memberVoteDelays[member] = delays;
        }
        delays.observe(delayMillis / 1000.0);
    }

    private static Histogram createHistogram(PrometheusRegistry registry, String name, String help, String labelName) {
        return Histogram.builder()
                .name(NodeMetrics.PREFIX + name)
                .help(help)
                .labelNames(labelName)
                .classicOnly()
                .classicUpperBounds(BOUNDS_SECONDS)
                .withoutExemplars()
                .register(registry);
    }
}
