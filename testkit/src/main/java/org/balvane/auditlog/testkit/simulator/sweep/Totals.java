package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.CompetingFlow;
import org.balvane.auditlog.testkit.simulator.resources.LinkQueue;
import org.balvane.auditlog.testkit.simulator.resources.Processor;
import org.balvane.auditlog.testkit.simulator.resources.ResourceModel;
import org.balvane.auditlog.transport.Counters.Counter;

/**
 * The counters of a simulation at one time, or their increase over a period.
 *
 * @param eventLoopMillis the mean busy time of a node's event loop
 * @param computeMillis the same for its compute threads together
 * @param flowBytes the mean of the competing flows
 */
record Totals(
        List<Long> receiptCountsByShard,
        List<Long> uplinkBytesByMember,
        List<Long> transportBytesByMember,
        long blockCount,
        Map<String, Double> wireBytesByType,
        Map<String, Double> operationCountsByType,
        long droppedPacketCount,
        long fallbackCount,
        double eventLoopMillis,
        double computeMillis,
        double flowBytes) {
    private static final double MIN_PRINTED_SHARE = 0.01;

    static Totals read(Simulation simulation, Recorder recorder, List<CompetingFlow> flows) {
        ResourceModel resources = simulation.getResources();
        Map<String, Double> operationCounts = resources.getOperationCountsByType();
        operationCounts.put("signature-checks", (double) simulation.getVerifiedSignatureCount());
        return new Totals(
                recorder.getReceiptCountsByShard(),
                resources.getUplinks().stream().map(LinkQueue::getAcceptedBytes).toList(),
                resources.getUplinks().stream()
                        .map(LinkQueue::getTransportBytes)
                        .toList(),
                simulation.getShards().stream()
                        .mapToLong(shard -> shard.getNewestHeader().height())
                        .sum(),
                resources.getWireBytesByType(),
                operationCounts,
                Stream.concat(resources.getUplinks().stream(), resources.getDownlinks().stream())
                        .mapToLong(LinkQueue::getDroppedPacketCount)
                        .sum(),
                resources.getCounters().get(Counter.FALLBACK_MESSAGES),
                computeMean(simulation, Processor::getEventLoopBusyMillis),
                computeMean(simulation, Processor::getComputeBusyMillis),
                flows.stream()
                        .mapToLong(CompetingFlow::getDeliveredBytes)
                        .average()
                        .orElse(0));
    }

    Totals subtract(Totals earlier) {
        return new Totals(
                subtractElements(receiptCountsByShard, earlier.receiptCountsByShard),
                subtractElements(uplinkBytesByMember, earlier.uplinkBytesByMember),
                subtractElements(transportBytesByMember, earlier.transportBytesByMember),
                blockCount - earlier.blockCount,
                subtractValues(wireBytesByType, earlier.wireBytesByType),
                subtractValues(operationCountsByType, earlier.operationCountsByType),
                droppedPacketCount - earlier.droppedPacketCount,
                fallbackCount - earlier.fallbackCount,
                eventLoopMillis - earlier.eventLoopMillis,
                computeMillis - earlier.computeMillis,
                flowBytes - earlier.flowBytes);
    }

    long getReceiptCount() {
        return receiptCountsByShard.stream().mapToLong(Long::longValue).sum();
    }

    double getWireBytes() {
        return wireBytesByType.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    /** Returns the total and the main message types, largest first, in multiples of {@code unitBytes}. */
    String formatWireBytes(double unitBytes, String numberFormat) {
        double totalBytes = getWireBytes();
        return wireBytesByType.entrySet().stream()
                .filter(entry -> entry.getValue() > MIN_PRINTED_SHARE * totalBytes)
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .map(entry -> entry.getKey() + ":" + numberFormat.formatted(entry.getValue() / unitBytes))
                .collect(Collectors.joining(",", numberFormat.formatted(totalBytes / unitBytes) + "(", ")"));
    }

    /** Returns the operations of the mean node for each block. */
    String formatOperationsPerBlock(int memberCount) {
        return operationCountsByType.entrySet().stream()
                .map(entry ->
                        "%s:%.1f".formatted(entry.getKey(), entry.getValue() / memberCount / Math.max(1, blockCount)))
                .collect(Collectors.joining(","));
    }

    private static Map<String, Double> subtractValues(Map<String, Double> later, Map<String, Double> earlier) {
        Map<String, Double> differences = new TreeMap<>(later);
        earlier.forEach((type, value) -> differences.merge(type, -value, Double::sum));
        return differences;
    }

    private static List<Long> subtractElements(List<Long> later, List<Long> earlier) {
        return IntStream.range(0, later.size())
                .mapToObj(index -> later.get(index) - earlier.get(index))
                .toList();
    }

    private static double computeMean(Simulation simulation, ToDoubleFunction<Processor> getter) {
        return simulation.getShards().stream()
                .flatMap(shard -> shard.getNodes().stream())
                .map(SimulatedNode::getProcessor)
                .mapToDouble(getter)
                .average()
                .orElseThrow();
    }
}
