package org.balvane.auditlog.testkit.simulator.sweep;

import java.util.List;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.LinkQueue;

/** A table with one row per simulated second. The package Javadoc defines the columns. */
final class SweepTimeline {
    private static final String ROW_FORMAT = "%3s %-8s %8s %6s %8s %11s %11s %6s %5s %5s %6s %6s %8s %8s %5s %4s  %s%n";
    private static final double BYTES_PER_MEGABIT = 1000.0 * LinkQueue.BYTES_PER_MILLISECOND_PER_MEGABIT;

    private final Simulation simulation;
    private final Recorder recorder;
    private final OfferedLoad load;
    private final StringBuilder text = new StringBuilder(ROW_FORMAT.formatted(
            "s",
            "phase",
            "receipts",
            "blocks",
            "pending",
            "p50/p99",
            "light",
            "leader",
            "elect",
            "hand",
            "up-ms",
            "dn-ms",
            "drops",
            "fallback",
            "loop",
            "tcp",
            "Mbit/s sent per member"));

    SweepTimeline(Simulation simulation, Recorder recorder, OfferedLoad load) {
        this.simulation = simulation;
        this.recorder = recorder;
        this.load = load;
    }

    void addRow(String phase, Totals second, Recorder.Sample sample) {
        text.append(ROW_FORMAT.formatted(
                simulation.getLoop().getTimeMillis() / 1000,
                phase,
                second.getReceiptCount(),
                second.blockCount(),
                load.countPendingEntries(Long.MAX_VALUE),
                sample.all(),
                sample.light(),
                simulation.getShards().getFirst().getLeader(),
                recorder.getElectionCount(),
                recorder.getHandoverCount(),
                getMaxBacklogMillis(simulation.getResources().getUplinks()),
                getMaxBacklogMillis(simulation.getResources().getDownlinks()),
                second.droppedPacketCount(),
                second.fallbackCount(),
                "%.2f".formatted(second.eventLoopMillis() / 1000),
                Math.round(second.flowBytes() / BYTES_PER_MEGABIT),
                second.formatWireBytes(BYTES_PER_MEGABIT * simulation.getSettings().memberCount, "%.0f")));
    }

    @Override
    public String toString() {
        return text.toString();
    }

    private long getMaxBacklogMillis(List<LinkQueue> queues) {
        long nowMillis = simulation.getLoop().getTimeMillis();
        return Math.round(queues.stream()
                .mapToDouble(queue -> queue.getBacklogMillis(nowMillis))
                .max()
                .orElseThrow());
    }
}
