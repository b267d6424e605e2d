package org.balvane.auditlog.audit;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;

/** Checks that no checkpoint reaches beyond a checkpoint of a later epoch, which would take retired keys. */
final class EpochRanges {
    private record Sighting(Checkpoint checkpoint, String location) {}

    private record Range(Sighting lowest, Sighting highest) {}

    private static final Comparator<Sighting> ORDER =
            Comparator.comparingLong(sighting -> sighting.checkpoint().height());

    private final Map<Origin, NavigableMap<Integer, Range>> rangesByOrigin = new HashMap<>();

    void add(Checkpoint checkpoint, String location) throws VerificationException {
        Sighting sighting = new Sighting(checkpoint, location);
        NavigableMap<Integer, Range> ranges = rangesByOrigin.computeIfAbsent(checkpoint.origin(), _ -> new TreeMap<>());
        Map.Entry<Integer, Range> earlier = ranges.lowerEntry(checkpoint.epoch());
        if (earlier != null) {
            checkOrder(earlier.getValue().highest(), sighting);
        }
        Map.Entry<Integer, Range> later = ranges.higherEntry(checkpoint.epoch());
        if (later != null) {
            checkOrder(sighting, later.getValue().lowest());
        }
        ranges.merge(
                checkpoint.epoch(),
                new Range(sighting, sighting),
                (range, _) -> new Range(
                        Collections.min(List.of(range.lowest(), sighting), ORDER),
                        Collections.max(List.of(range.highest(), sighting), ORDER)));
    }

    private static void checkOrder(Sighting earlier, Sighting later) throws VerificationException {
        Checkpoint retired = earlier.checkpoint();
        Checkpoint current = later.checkpoint();
        if (retired.height() >= current.height() || retired.treeSize() > current.treeSize()) {
            throw new VerificationException(
                    earlier.location() + ": the keys of epoch " + retired.epoch() + " certify size "
                            + retired.treeSize() + " at height " + retired.height() + " of shard "
                            + retired.origin().shard() + ", but they were retired by size "
                            + current.treeSize() + " and height " + current.height() + " (" + later.location() + ")");
        }
    }
}
