package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.FormatException;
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
    private final ArchiveRestorer restorer;
    private final HistoryClient client;
    private final PeerScheduler scheduler;
    private final HistoryStatusTracker tracker;

    /** By the last height of the damaged segment or gap. */
    private final Map<Long, Retry> retries = new HashMap<>();

    private List<HistoryMaintenance.Gap> gaps = List.of();
    private boolean hadPeers;
    private long backfilledCount;

    /** Whether an attempt has failed since the peers were last asked what they have pruned. */
    private boolean hasNewFailure;

    private record Retry(long dueNanos, long intervalNanos) {}

    private interface Task {
        boolean run() throws IOException, InterruptedException;
    }

    Repairer(
            HistoryMaintenance maintenance,
            SegmentFetcher fetcher,
            ArchiveRestorer restorer,
            HistoryClient client,
            PeerScheduler scheduler,
            HistoryStatusTracker tracker) {
        this.tracker = tracker;
        this.maintenance = maintenance;
        this.fetcher = fetcher;
        this.restorer = restorer;
        this.client = client;
        this.scheduler = scheduler;
    }

    /** Fetches one segment, or sleeps if none can be fetched. */
    void runRound() throws IOException, InterruptedException {
        if (maintenance.pollGapsChanged()) {
            try {
                gaps = maintenance.findGaps();
            } catch (IOException e) {
                maintenance.noteGap();
                throw e;
            }
        }
        maintenance.deleteRedundantFiles();
        List<SegmentRange> suspects = maintenance.findSuspects();
        if (gaps.isEmpty() && suspects.isEmpty() && maintenance.findRequested() == null) {
            scheduler.clearUsage();
            backfilledCount = 0;
        } else if (hadPeers == client.listPeers().isEmpty()) {
            hadPeers = !hadPeers;
            retries.clear();
        }
        for (SegmentRange range : suspects) {
            if (attempt(range.firstHeight(), range.lastHeight(), () -> repair(range))) {
                return;
            }
        }
        SegmentRange requested = maintenance.findRequested();
        if (requested != null
                && attempt(requested.firstHeight(), requested.lastHeight(), () -> restorePruned(requested))) {
            return;
        }
        for (HistoryMaintenance.Gap gap : gaps.reversed()) {
            if (attempt(gap.firstHeight(), gap.last().header().height(), () -> shrinkGap(gap))) {
                return;
            }
        }
        if (hasNewFailure) {
            hasNewFailure = false;
            tracker.pollPeers();
        }
        Thread.sleep(POLL_INTERVAL);
    }

    private boolean shrinkGap(HistoryMaintenance.Gap gap) throws IOException, InterruptedException {
        if (!maintenance.hasSpaceForBackfill(backfilledCount)) {
            throw new IOException(
                    "the rest of the disk is reserved for new blocks; run 'auditlog archive' and 'auditlog prune'");
        }
        boolean hasShrunk = fetcher.shrinkGap(gap);
        backfilledCount += hasShrunk ? 1 : 0;
        return hasShrunk;
    }

    private boolean repair(SegmentRange range) throws IOException, InterruptedException {
        return maintenance.scrub(range, byteCount -> {}) || replaceSegment(range);
    }

    private boolean replaceSegment(SegmentRange range) throws IOException, InterruptedException {
        HistoryMaintenance.Bounds bounds = maintenance.prepareRepair(range);
        return bounds == null || fetcher.repair(bounds);
    }

    /** Peers come first, since an archive may be in cold storage. */
    private boolean restorePruned(SegmentRange range) throws IOException, InterruptedException {
        HistoryMaintenance.Bounds bounds = maintenance.prepareRepair(range);
        if (bounds != null && !fetcher.repair(bounds)) {
            restorer.restoreSegment(range, bounds);
        }
        return true;
    }

    private boolean attempt(long firstHeight, long lastHeight, Task task) throws InterruptedException {
        Retry retry = retries.get(lastHeight);
        if (retry != null && retry.dueNanos() - System.nanoTime() > 0) {
            return false;
        }
        String problem = "no peer supplied them; they may be pruned everywhere";
        try {
            if (task.run()) {
                retries.remove(lastHeight);
                return true;
            }
        } catch (IOException | FormatException | HistoryUnavailableException e) {
            problem = e.toString();
        }
        hasNewFailure = true;
        // The operator may fill the gap with segments from an archive.
        maintenance.noteGap();
        if (retry == null && hadPeers && !Thread.currentThread().isInterrupted()) {
            LOG.warn("Cannot fetch heights {} to {} yet: {}", firstHeight, lastHeight, problem);
        }
        long intervalNanos = retry == null
                ? POLL_INTERVAL.toNanos()
                : Math.min(2 * retry.intervalNanos(), MAX_RETRY_INTERVAL.toNanos());
        retries.put(lastHeight, new Retry(System.nanoTime() + intervalNanos, intervalNanos));
        return false;
    }
}
