package org.balvane.auditlog.testkit.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.balvane.auditlog.launcher.NodeId;

/** The events of one node in a period, by its own clock. */
final class NodeTrace {
    private final NodeId node;
    private final Map<Stage, Map<Long, Long>> microsByHeight = new EnumMap<>(Stage.class);
    private final Map<List<Long>, Long> sendMicrosByBundle = new HashMap<>();
    private final Map<List<Long>, Long> receiveMicrosByBundle = new HashMap<>();
    private final List<TraceEvent> resourceSamples = new ArrayList<>();

    NodeTrace(NodeId node, Path file, long startMicros, long endMicros) throws IOException {
        this.node = node;
        String text = Files.readString(file);
        // The trace of a node that runs or was killed can end inside a line.
        for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
            TraceEvent event = TraceEvent.parse(line);
            if (event.kind().equals(TraceEvent.RESOURCES)) {
                if (startMicros <= event.micros() && event.micros() <= endMicros) {
                    resourceSamples.add(event);
                }
            } else if (event.kind().equals(TraceEvent.FORWARD_SENT)) {
                sendMicrosByBundle.put(event.values(), event.micros());
            } else if (event.kind().equals(TraceEvent.FORWARD_RECEIVED)) {
                receiveMicrosByBundle.put(event.values(), event.micros());
            } else if (!event.kind().equals(Stage.PROPOSED.name())
                    || (startMicros <= event.micros() && event.micros() <= endMicros)) {
                // The period selects blocks by their proposal, and their other events may lie outside it.
                getTimes(Stage.valueOf(event.kind())).put(event.values().getFirst(), event.micros());
            }
        }
    }

    NodeId getNode() {
        return node;
    }

    /** Returns microseconds by height. */
    Map<Long, Long> getTimes(Stage stage) {
        return microsByHeight.computeIfAbsent(stage, _ -> new HashMap<>());
    }

    /** Returns microseconds by the values of {@link TraceEvent#FORWARD_SENT}. */
    Map<List<Long>, Long> getSendTimes() {
        return sendMicrosByBundle;
    }

    Map<List<Long>, Long> getReceiveTimes() {
        return receiveMicrosByBundle;
    }

    /** Returns the seconds that one of the {@link ResourceCounters} gained per second, or NaN without two samples. */
    double computeUsage(int counterIndex) {
        if (resourceSamples.size() < 2) {
            return Double.NaN;
        }
        TraceEvent first = resourceSamples.getFirst();
        TraceEvent last = resourceSamples.getLast();
        return (last.values().get(counterIndex) - first.values().get(counterIndex))
                / (1e3 * (last.micros() - first.micros()));
    }

    /**
     * Returns how far this node's clock is ahead of the clock of {@code leader}. It assumes that the fastest header and the fastest
     * forwarded bundle took equally long, and that the clocks are equal if either is missing.
     */
    long estimateClockOffsetMicros(NodeTrace leader) {
        OptionalLong down = findMinDelay(leader.getTimes(Stage.PROPOSED), getTimes(Stage.HEADER_RECEIVED));
        OptionalLong up = findMinDelay(sendMicrosByBundle, leader.receiveMicrosByBundle);
        return down.isPresent() && up.isPresent() ? (down.getAsLong() - up.getAsLong()) / 2 : 0;
    }

    private static <K> OptionalLong findMinDelay(Map<K, Long> sendTimes, Map<K, Long> receiveTimes) {
        return sendTimes.entrySet().stream()
                .filter(sent -> receiveTimes.containsKey(sent.getKey()))
                .mapToLong(sent -> Objects.requireNonNull(receiveTimes.get(sent.getKey())) - sent.getValue())
                .min();
    }
}
