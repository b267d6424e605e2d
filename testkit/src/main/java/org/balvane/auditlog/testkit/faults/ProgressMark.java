package org.balvane.auditlog.testkit.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.testkit.faults.network.BulkFlow;
import org.balvane.auditlog.transport.api.NodeStatus;

/** The cluster's progress at a {@code mark} step, and the expectations about the time since then. */
record ProgressMark(long timeNanos, List<Long> termsByShard, long entryCount, long flowBytes) {
    static ProgressMark fetch(Testbed testbed) throws IOException {
        List<Long> terms = new ArrayList<>();
        long entryCount = 0;
        for (int shard = 0; shard < testbed.schedule.shardCount; shard++) {
            NodeStatus status = testbed.fetchStatus(shard);
            terms.add(status.term());
            entryCount += Objects.requireNonNull(status.checkpoint()).header().treeSize();
        }
        long flowBytes =
                testbed.flows.stream().mapToLong(BulkFlow::getReceivedBytes).sum();
        return new ProgressMark(System.nanoTime(), terms, entryCount, flowBytes);
    }

    void requireSameTerms(Testbed testbed) throws IOException, ExpectationException {
        List<Long> terms = fetch(testbed).termsByShard;
        if (!terms.equals(termsByShard)) {
            throw new ExpectationException("the shards' terms went from " + termsByShard + " to " + terms);
        }
    }

    void requireThroughput(Testbed testbed, double minEntriesPerSecond) throws IOException, ExpectationException {
        ProgressMark now = fetch(testbed);
        requireRate(testbed, (now.entryCount - entryCount) / getSecondsUntil(now), minEntriesPerSecond, "entries/s");
    }

    void requireFlowRate(Testbed testbed, double minMegabits) throws IOException, ExpectationException {
        ProgressMark now = fetch(testbed);
        requireRate(testbed, (now.flowBytes - flowBytes) * 8e-6 / getSecondsUntil(now), minMegabits, "Mbit/s");
    }

    private double getSecondsUntil(ProgressMark later) {
        return (later.timeNanos - timeNanos) / 1e9;
    }

    private static void requireRate(Testbed testbed, double rate, double minRate, String unit)
            throws ExpectationException {
        String description = "%.1f %s since the mark".formatted(rate, unit);
        if (rate < minRate) {
            throw new ExpectationException(description + "; expected at least " + minRate);
        }
        testbed.printProgress("  " + description);
    }
}
