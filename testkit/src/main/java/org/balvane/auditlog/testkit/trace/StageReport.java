package org.balvane.auditlog.testkit.trace;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Markdown tables of where appends wait. Of each shard it uses the blocks of the member that proposed the most. */
final class StageReport {
    private static final List<Double> NODE_FRACTIONS = List.of(0.5, 0.9, 1.0);
    private static final int LISTED_NODE_COUNT = 12;

    private final List<NodeTrace> traces;
    private final Map<String, Samples> millisByPhase = new LinkedHashMap<>();

    /** For each of {@link #NODE_FRACTIONS}, the time from a proposal until that fraction of the nodes reached the stage. */
    private final Map<Stage, List<Samples>> millisByStage = new EnumMap<>(Stage.class);

    private final Map<NodeTrace, Samples> checkpointMillisByNode = new HashMap<>();

    StageReport(List<NodeTrace> traces) {
        this.traces = traces;
        traces.stream()
                .collect(Collectors.groupingBy(trace -> trace.getNode().shard()))
                .values()
                .forEach(this::addShard);
    }

    void print(PrintWriter output) {
        output.println("| Phase of an entry | p50 / p99, ms | Entries |\n|---|---|---|");
        millisByPhase.forEach((phase, samples) -> output.printf(
                Locale.ROOT, "| %s | %s | %d |%n", phase, samples.formatMedianAndP99(), samples.getCount()));

        output.println(
                "\n| Ms since the proposal, p50 / p99 of blocks | Half of the nodes | 90% | The last |\n|---|---|---|---|");
        millisByStage.forEach((stage, columns) ->
                printRow(output, stage.name(), columns.stream().map(Samples::formatMedianAndP99)));

        output.println("\n| Seconds per second | The median node | 90% | The highest |\n|---|---|---|---|");
        for (int index = 0; index < ResourceCounters.LABELS.size(); index++) {
            Samples usage = new Samples();
            for (NodeTrace trace : traces) {
                usage.add(trace.computeUsage(index));
            }
            printRow(
                    output,
                    ResourceCounters.LABELS.get(index),
                    NODE_FRACTIONS.stream().map(usage::computeQuantile).map(StageReport::formatUsage));
        }
        printSlowestNodes(output);
    }

    private void printSlowestNodes(PrintWriter output) {
        output.println();
        printRow(
                output,
                "The slowest nodes",
                Stream.concat(Stream.of("CHECKPOINTED"), ResourceCounters.LABELS.stream()));
        output.println("|---|---|" + "---|".repeat(ResourceCounters.LABELS.size()));
        checkpointMillisByNode.entrySet().stream()
                .sorted(Comparator.comparingDouble(node -> -node.getValue().computeQuantile(0.9)))
                .limit(LISTED_NODE_COUNT)
                .forEach(node -> printRow(
                        output,
                        node.getKey().getNode().toString(),
                        Stream.concat(
                                Stream.of(node.getValue().formatMedianAndP99()),
                                IntStream.range(0, ResourceCounters.LABELS.size())
                                        .mapToObj(index ->
                                                formatUsage(node.getKey().computeUsage(index))))));
    }

    private void addShard(List<NodeTrace> nodes) {
        NodeTrace leader = Collections.max(
                nodes,
                Comparator.comparingInt(node -> node.getTimes(Stage.PROPOSED).size()));
        Map<NodeTrace, Long> offsetsByNode = new HashMap<>();
        nodes.forEach(node -> offsetsByNode.put(node, node.estimateClockOffsetMicros(leader)));
        offsetsByNode.forEach((node, offsetMicros) -> addBundles(leader, node, offsetMicros));
        for (Stage stage : EnumSet.complementOf(EnumSet.of(Stage.PROPOSED))) {
            leader.getTimes(Stage.PROPOSED)
                    .forEach((height, proposalMicros) -> addBlock(stage, height, proposalMicros, offsetsByNode));
        }
    }

    /** A node that skipped {@code stage}, as by fetching the block, is left out. */
    private void addBlock(Stage stage, long height, long proposalMicros, Map<NodeTrace, Long> offsetsByNode) {
        Samples nodeMillis = new Samples();
        offsetsByNode.forEach((node, offsetMicros) -> {
            Long micros = node.getTimes(stage).get(height);
            if (micros != null) {
                double millis = (micros - offsetMicros - proposalMicros) / 1e3;
                nodeMillis.add(millis);
                if (stage == Stage.CHECKPOINTED) {
                    checkpointMillisByNode
                            .computeIfAbsent(node, _ -> new Samples())
                            .add(millis);
                }
            }
        });
        List<Samples> columns = millisByStage.computeIfAbsent(
                stage, _ -> NODE_FRACTIONS.stream().map(_ -> new Samples()).toList());
        for (int index = 0; index < columns.size() && nodeMillis.getCount() > 0; index++) {
            columns.get(index).add(nodeMillis.computeQuantile(NODE_FRACTIONS.get(index)));
        }
    }

    private void addBundles(NodeTrace leader, NodeTrace home, long offsetMicros) {
        home.getSendTimes().forEach((bundle, sendMicros) -> {
            Long receiveMicros = leader.getReceiveTimes().get(bundle);
            Long proposalMicros = leader.getTimes(Stage.PROPOSED).get(bundle.getFirst());
            Long checkpointMicros = home.getTimes(Stage.CHECKPOINTED).get(bundle.getFirst());
            if (receiveMicros != null && proposalMicros != null && checkpointMicros != null) {
                long entryCount = bundle.getLast();
                addPhase("From the home node to the leader", receiveMicros - sendMicros + offsetMicros, entryCount);
                addPhase("Until the leader sends its block", proposalMicros - receiveMicros, entryCount);
                addPhase(
                        "Until the home node has the checkpoint",
                        checkpointMicros - offsetMicros - proposalMicros,
                        entryCount);
                addPhase("All three", checkpointMicros - sendMicros, entryCount);
            }
        });
    }

    private void addPhase(String phase, long micros, long entryCount) {
        Samples samples = millisByPhase.computeIfAbsent(phase, _ -> new Samples());
        for (long index = 0; index < entryCount; index++) {
            samples.add(micros / 1e3);
        }
    }

    private static String formatUsage(double usage) {
        return String.format(Locale.ROOT, "%.2f", usage);
    }

    private static void printRow(PrintWriter output, String label, Stream<String> cells) {
        output.println(cells.collect(Collectors.joining(" | ", "| " + label + " | ", " |")));
    }
}
