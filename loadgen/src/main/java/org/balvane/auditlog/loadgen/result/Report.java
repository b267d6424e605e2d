package org.balvane.auditlog.loadgen.result;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/** The output of {@code bench --json}; docs/cli.md describes the fields. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Report(
        @JsonUnwrapped Figures overall,
        double durationSeconds,
        LogCheck logCheck,
        Map<String, Long> errors,
        @Nullable Figures flood,
        Resources resources,
        List<Shard> shards,
        List<Member> members,
        List<Second> seconds) {
    public enum LogCheck {
        PASSED,
        FAILED,
        /** The log could not be read. */
        UNAVAILABLE,
        SKIPPED;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record Shard(int shard, @JsonUnwrapped Figures figures) {}

    public record Member(int member, @JsonUnwrapped Figures figures) {}

    /** The entries planned in one second; {@code entries_per_second} counts the receipts that arrived in it. */
    public record Second(
            int second,

            @JsonUnwrapped @JsonIgnoreProperties({"longest_gap_ms", "leader_change_count"})
            Figures figures) {}

    /** The node figures cover the {@code nodeCount} nodes that ran beside a generator for the whole period. */
    public record Resources(
            int nodeCount,
            double nodeCpuSecondsPerThousandEntries,
            double maxNodeCores,
            double maxNodeRssMib,
            double maxSentBytesPerEntryByte,
            double generatorCpuSecondsPerThousandEntries,
            double generatorCores,
            double maxSendLagMs) {}

    /** Merges the results of generators that ran at the same time for different members of one cluster. */
    public static Report merge(List<RunResult> results, LogCheck logCheck) {
        checkSameRun(results);
        RunResult first = results.getFirst();
        double duration = first.durationUs() / 1e6;
        Tallies tallies = new Tallies(
                first.tallies().shards().size(), first.tallies().members().size(), Duration.ZERO);
        Map<String, Long> errors = new TreeMap<>();
        for (RunResult result : results) {
            tallies.add(result.tallies());
            result.errors().forEach((reason, count) -> errors.merge(reason, count, Long::sum));
        }
        List<Shard> shards = IntStream.range(0, tallies.shards.size())
                .mapToObj(shard -> new Shard(
                        shard, tallies.shards.get(shard).computeFigures(duration, countTermChanges(results, shard))))
                .toList();
        long termChanges = shards.stream()
                .mapToLong(shard -> shard.figures().leaderChangeCount())
                .sum();
        Tally overall = new Tally();
        tallies.shards.forEach(overall::add);
        Figures flood = tallies.flood.computeFigures(duration, termChanges);
        return new Report(
                overall.computeFigures(duration, termChanges),
                duration,
                logCheck,
                errors,
                flood.offeredCount() == 0 ? null : flood,
                computeResources(
                        results, tallies, overall.getArrivalCount() + tallies.flood.getArrivalCount(), duration),
                shards,
                IntStream.range(0, tallies.members.size())
                        .mapToObj(member ->
                                new Member(member, tallies.members.get(member).computeFigures(duration, termChanges)))
                        .toList(),
                IntStream.range(0, tallies.seconds.size())
                        .mapToObj(second ->
                                new Second(second, tallies.seconds.get(second).computeFigures(1, 0)))
                        .toList());
    }

    private static void checkSameRun(List<RunResult> results) {
        RunResult first = results.getFirst();
        Set<List<Integer>> senders = new HashSet<>();
        for (RunResult result : results) {
            if (!result.genesisHash().equals(first.genesisHash())
                    || result.startMillis() != first.startMillis()
                    || result.durationUs() != first.durationUs()) {
                throw new FormatException("the results differ in cluster, --start-at, --warmup or --duration");
            }
            for (int member : result.senders()) {
                for (int shard : result.shards()) {
                    if (!senders.add(List.of(member, shard))) {
                        throw new FormatException("member " + member + " is in two results for shard " + shard);
                    }
                }
            }
        }
    }

    private static long countTermChanges(List<RunResult> results, int shard) {
        return (long) findMax(
                results.stream(), result -> (double) result.termChanges().get(shard));
    }

    private static Resources computeResources(
            List<RunResult> results, Tallies tallies, long entryCount, double duration) {
        // Generators that share a machine report the same nodes.
        Set<List<Integer>> seen = new HashSet<>();
        List<NodeUsage> nodes = results.stream()
                .flatMap(result -> result.nodes().stream())
                .filter(node -> seen.add(List.of(node.member(), node.shard())))
                .toList();
        double generatorSeconds =
                results.stream().mapToDouble(RunResult::generatorCpuSeconds).sum();
        return new Resources(
                nodes.size(),
                divide(nodes.stream().mapToDouble(NodeUsage::cpuSeconds).sum() * 1000, (double) entryCount),
                divide(findMax(nodes.stream(), NodeUsage::cpuSeconds), duration),
                divide(findMax(nodes.stream(), NodeUsage::peakRssBytes), 1 << 20),
                findMax(
                        nodes.stream(),
                        node -> divide((double) node.sentBytes(), (double) tallies.arrivedBytes[node.shard()])),
                divide(generatorSeconds * 1000, (double) entryCount),
                divide(generatorSeconds, duration),
                findMax(results.stream(), RunResult::maxSendLagMs));
    }

    private static <T> double findMax(Stream<T> values, ToDoubleFunction<T> getValue) {
        return values.mapToDouble(getValue).max().orElse(0);
    }

    /** Rounds to three decimals, and returns 0 if {@code divisor} is 0. */
    private static double divide(double dividend, double divisor) {
        return divisor == 0 ? 0 : Math.round(dividend / divisor * 1000) / 1000.0;
    }
}
