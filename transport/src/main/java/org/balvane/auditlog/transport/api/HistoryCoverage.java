package org.balvane.auditlog.transport.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.balvane.auditlog.format.Configuration;

/** Where each height of a shard's log can still be found, according to the statuses of its nodes. */
public final class HistoryCoverage {
    public enum State {
        /** A node that has answered holds the heights, or may. */
        FETCHABLE,
        /** Only a node that has not answered may hold the heights, so waiting for a backfill may never end. */
        UNREACHABLE,
        /** Every node lacks the heights, and none remembers pruning them. */
        UNAVAILABLE,
        /**
         * {@code f + 1} members have pruned the heights, so an honest one has archived them. Replaced disks forget their
         * pruning, so one member suffices if no node may hold them.
         */
        ARCHIVED
    }

    /** Consecutive heights of one state. */
    public record Run(long firstHeight, long lastHeight, State state) {}

    /** Each state holds from the height after the previous key up to its own. */
    private final NavigableMap<Long, State> statesByLastHeight = new TreeMap<>();

    /** {@code statuses} has one element for each node that has answered. */
    public HistoryCoverage(Collection<Response.HistoryStatus> statuses, Configuration configuration) {
        NavigableSet<Long> lastHeights = new TreeSet<>(List.of(Long.MAX_VALUE));
        for (Response.HistoryStatus status : statuses) {
            lastHeights.add(status.prunedHeight());
            status.gaps().forEach(gap -> lastHeights.addAll(List.of(gap.firstHeight() - 1, gap.lastHeight())));
        }
        lastHeights.forEach(height -> statesByLastHeight.put(height, computeState(height, statuses, configuration)));
    }

    /** Divides the heights from {@code firstHeight} to {@code lastHeight}, inclusive, by their states. */
    public List<Run> listRuns(long firstHeight, long lastHeight) {
        List<Run> runs = new ArrayList<>();
        long previousHeight = firstHeight - 1;
        for (Map.Entry<Long, State> entry :
                statesByLastHeight.tailMap(firstHeight).entrySet()) {
            if (previousHeight >= lastHeight) {
                break;
            }
            runs.add(new Run(previousHeight + 1, Math.min(entry.getKey(), lastHeight), entry.getValue()));
            previousHeight = entry.getKey();
        }
        return runs;
    }

    private static State computeState(
            long height, Collection<Response.HistoryStatus> statuses, Configuration configuration) {
        int prunedCount = 0;
        boolean hasHolder = false;
        for (Response.HistoryStatus status : statuses) {
            List<Response.HistoryStatus.Gap> gaps =
                    status.gaps().stream().filter(gap -> gap.contains(height)).toList();
            if (!gaps.isEmpty()) {
                hasHolder |= gaps.stream().anyMatch(Response.HistoryStatus.Gap::hasPartialCopy);
            } else if (height <= status.prunedHeight()) {
                prunedCount++;
            } else {
                hasHolder = true;
            }
        }
        if (prunedCount > configuration.getFaultLimit()) {
            return State.ARCHIVED;
        }
        if (hasHolder) {
            return State.FETCHABLE;
        }
        if (statuses.size() < configuration.getVoterCount()) {
            return State.UNREACHABLE;
        }
        return prunedCount > 0 ? State.ARCHIVED : State.UNAVAILABLE;
    }
}
