package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.SegmentRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces damaged segments and fills gaps, newest first. What no peer can supply is retried less and less often. */
final class Repairer {
    private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_RETRY_INTERVAL = Duration.ofMinutes(5);

    private final HistoryMaintenance maintenance;
    private final SegmentFetcher fetcher;
    private final HistoryClient client;

    /** By the last height of the damaged segment or gap. */
    private final Map<Long, Retry> retries = new HashMap<>();

    private volatile List<HistoryMaintenance.Gap> gaps = List.of();

    private record Retry(long dueNanos, long intervalNanos) {}

    private interface Task {
        boolean run() throws IOException, InterruptedException;
    }

    Repairer(HistoryMaintenance maintenance, SegmentFetcher fetcher, HistoryClient client) {
        this.maintenance = maintenance;
        this.fetcher = fetcher;
        this.client = client;
    }

    long countMissingBlocks() {
        return gaps.stream()
                .mapToLong(gap -> gap.last().header().height() - gap.firstHeight() + 1)
                .sum();
    }

    /** Fetches at most one segment per damaged segment and gap, and sleeps if there was nothing to fetch. */
    void runRound() throws IOException, InterruptedException {
        maintenance.pollSealRequest();
        boolean progressed = false;
        for (SegmentRange range : maintenance.findSuspects()) {
            progressed |= attempt(range.firstHeight(), range.lastHeight(), () -> repair(range));
        }
        if (maintenance.pollGapsChanged()) {
            gaps = maintenance.findGaps();
        }
        for (HistoryMaintenance.Gap gap : gaps.reversed()) {
            progressed |= attempt(gap.firstHeight(), gap.last().header().height(), () -> fetcher.shrinkGap(gap));
        }
        if (!progressed) {
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean repair(SegmentRange range) throws IOException, InterruptedException {
        if (maintenance.scrub(range, byteCount -> {})) {
            return true;
        }
        HistoryMaintenance.Bounds bounds = maintenance.prepareRepair(range);
        return bounds == null || fetcher.repair(bounds);
    }

    private boolean attempt(long firstHeight, long lastHeight, Task task) throws InterruptedException {
        Retry retry = retries.get(lastHeight);
        if ((retry != null && retry.dueNanos() - System.nanoTime() > 0)
                || client.listPeers().isEmpty()) {
            return false;
        }
        String problem = "no peer supplied them; they may be pruned everywhere";
        try {
            if (task.run()) {
                retries.remove(lastHeight);
                return true;
            }
        } catch (IOException | HistoryUnavailableException e) {
            problem = e.toString();
        }
        if (retry == null && !Thread.currentThread().isInterrupted()) {
            LOG.warn("Cannot fetch heights {} to {} yet: {}", firstHeight, lastHeight, problem);
        }
        long intervalNanos = retry == null
                ? POLL_INTERVAL.toNanos()
                : Math.min(2 * retry.intervalNanos(), MAX_RETRY_INTERVAL.toNanos());
        retries.put(lastHeight, new Retry(System.nanoTime() + intervalNanos, intervalNanos));
        return false;
    }
}
