package org.balvane.auditlog.audit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentReader;
import org.jspecify.annotations.Nullable;

/**
 * Selects the segments of a period by the unverified header before each. That proves nothing: the audit then checks that the
 * verified blocks span the period.
 */
final class PeriodSelection {
    /** {@code start} is null for a shard's first segment, and {@code shard} is -1 if the file is unreadable. */
    private record Candidate(
            SegmentFile file, int shard, @Nullable BlockHeader start) {}

    private final List<SegmentFile> files = new ArrayList<>();
    private final Map<Integer, Long> laterSizes = new HashMap<>();
    /** By shard and by the epoch of its first block, the last segment after the period. */
    private final Map<List<Integer>, SegmentFile> laterEpochEnds = new HashMap<>();

    PeriodSelection(List<SegmentFile> allFiles, AuditPeriod period) {
        List<Candidate> candidates;
        try (Stream<Candidate> results = Parallel.mapInOrder(allFiles.stream(), PeriodSelection::readCandidate)) {
            candidates = results.toList();
        }
        Map<Integer, Long> startHeights = new HashMap<>();
        for (Candidate candidate : candidates) {
            if (candidate.start() != null && period.isBeforeStart(candidate.start())) {
                startHeights.merge(candidate.shard(), candidate.start().height(), Math::max);
            }
        }
        for (Candidate candidate : candidates) {
            SegmentFile file = candidate.file();
            if (candidate.start() != null && period.isAfterEnd(candidate.start())) {
                laterSizes.merge(candidate.shard(), candidate.start().treeSize(), Math::min);
                int epoch =
                        candidate.start().epoch() + (candidate.start().handover() == Handover.CONFIGURATION ? 1 : 0);
                laterEpochEnds.merge(
                        List.of(candidate.shard(), epoch),
                        file,
                        BinaryOperator.maxBy(Comparator.comparingLong(SegmentFile::firstHeight)));
            } else if (file.range() == null
                    || file.range().lastHeight() > startHeights.getOrDefault(candidate.shard(), 0L)) {
                files.add(file);
            }
        }
    }

    List<SegmentFile> getFiles() {
        return files;
    }

    /** Lists the segments after the period in which an epoch or the log ends. */
    List<SegmentFile> listLaterEpochEnds() {
        return List.copyOf(laterEpochEnds.values());
    }

    /** Returns the first index of the first segment after the period, or null if there is none. */
    @Nullable
    Long findLaterIndex(int shard) {
        return laterSizes.get(shard);
    }

    /** An unreadable file may be of the period, so it is selected, and its verification names the damage. */
    private static Candidate readCandidate(SegmentFile file) {
        try {
            SegmentReader.Start start = SegmentReader.readStart(file);
            return new Candidate(file, start.origin().shard(), start.header());
        } catch (IOException | FormatException _) {
            return new Candidate(file, -1, null);
        }
    }
}
