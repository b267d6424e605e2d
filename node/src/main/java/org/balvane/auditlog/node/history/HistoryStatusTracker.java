package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryMaintenance.MissingRange;
import org.balvane.auditlog.transport.api.HistoryCoverage;
import org.balvane.auditlog.transport.api.Response.HistoryStatus;

/** Knows which old blocks this node lacks, and which of them only archives hold. Thread-safe; the queries do not block. */
final class HistoryStatusTracker {
    private final HistoryMaintenance maintenance;
    private final HistoryClient client;
    private final Supplier<ConfigurationChain> configurations;

    private volatile DiskPoll lastPoll = new DiskPoll(List.of(), Set.of(), 0);

    private volatile HistoryCoverage coverage;

    /** The missing ranges at the start of a poll, those of them without a partial copy, and the pruned height. */
    private record DiskPoll(List<MissingRange> ranges, Set<MissingRange> gapsWithoutCopies, long prunedHeight) {
        /** Segments that have filled a gap since the poll are not pruned. */
        long getPrunedHeight(List<MissingRange> currentRanges) {
            return ranges.stream()
                    .filter(range -> !currentRanges.contains(range))
                    .mapToLong(range -> range.firstHeight() - 1)
                    .reduce(prunedHeight, Math::min);
        }
    }

    HistoryStatusTracker(
            HistoryMaintenance maintenance, HistoryClient client, Supplier<ConfigurationChain> configurations) {
        this.maintenance = maintenance;
        this.client = client;
        this.configurations = configurations;
        coverage = new HistoryCoverage(List.of(), configurations.get().getNewest());
    }

    void pollDisk() throws IOException {
        List<MissingRange> ranges = maintenance.listMissingRanges();
        Set<MissingRange> gaps = new HashSet<>();
        for (MissingRange range : ranges) {
            if (range.isAbsent() && !maintenance.hasPartialCopy(range)) {
                gaps.add(range);
            }
        }
        lastPoll = new DiskPoll(ranges, gaps, maintenance.findPrunedHeight(lastPoll.getPrunedHeight(ranges)));
    }

    /** Runs on the thread that uses the client. */
    void pollPeers() throws InterruptedException {
        List<HistoryStatus> statuses = new ArrayList<>(List.of(getStatus()));
        for (int peer : client.listPeers()) {
            if (client.request(peer, HistoryMessage.GetStatus::new) instanceof HistoryMessage.Status response) {
                statuses.add(response.status());
            }
        }
        coverage = new HistoryCoverage(statuses, configurations.get().getNewest());
    }

    /** If the gaps are too many, the last one covers the rest, and the heights between them. */
    HistoryStatus getStatus() {
        DiskPoll poll = lastPoll;
        List<MissingRange> ranges = maintenance.listMissingRanges();
        List<HistoryStatus.Gap> gaps = new ArrayList<>();
        for (MissingRange range : ranges) {
            if (gaps.size() < HistoryStatus.MAX_GAP_COUNT) {
                gaps.add(new HistoryStatus.Gap(
                        range.firstHeight(),
                        range.lastHeight(),
                        !poll.gapsWithoutCopies().contains(range)));
            } else {
                HistoryStatus.Gap last = gaps.removeLast();
                gaps.add(new HistoryStatus.Gap(
                        last.firstHeight(), Math.max(last.lastHeight(), range.lastHeight()), true));
            }
        }
        return new HistoryStatus(gaps, poll.getPrunedHeight(ranges));
    }

    /** A damaged segment always counts, because this node's member may not have archived it. */
    long countMissingBlocks() {
        return maintenance.listMissingRanges().stream()
                .flatMap(range -> coverage.listRuns(range.firstHeight(), range.lastHeight()).stream()
                        .filter(run -> !range.isAbsent() || run.state() != HistoryCoverage.State.ARCHIVED))
                .mapToLong(run -> run.lastHeight() - run.firstHeight() + 1)
                .sum();
    }
}
