package org.balvane.auditlog.audit;

import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.balvane.auditlog.format.BlockHeader;
import org.jspecify.annotations.Nullable;

/** Checks that the verified segments of one shard reach from before a period to its end. */
final class PeriodBounds {
    private final AuditPeriod period;
    private final int shard;
    private final @Nullable Long laterIndex;
    private long startHeight;
    /** The end of the segments that start before the period, where an audit of the previous period ends too. */
    private @Nullable BlockHeader overlapEnd;

    /** {@code laterIndex} is where the first segment after the period claims to start, or null if there is none. */
    PeriodBounds(AuditPeriod period, int shard, @Nullable Long laterIndex) {
        this.period = period;
        this.shard = shard;
        this.laterIndex = laterIndex;
    }

    void addSegment(BlockHeader start, BlockHeader end) {
        if (period.isBeforeStart(start)) {
            startHeight = Math.max(startHeight, start.height());
            overlapEnd = overlapEnd == null || end.height() > overlapEnd.height() ? end : overlapEnd;
        }
    }

    boolean isBeforeStart(BlockHeader header) {
        return period.isBeforeStart(header);
    }

    /** Returns the height up to which blocks are verified to lie before the period. */
    long getStartHeight() {
        return startHeight;
    }

    @Nullable
    String findSinceHash() {
        return overlapEnd == null
                ? null
                : VerifiedSegment.computeDigest(overlapEnd).toString();
    }

    /** Returns whether the blocks after {@code tail} were left out on purpose. */
    boolean excludesLaterBlocks(BlockHeader tail) {
        return laterIndex != null && period.isAfterEnd(tail);
    }

    Optional<Finding> findMissingEnd(BlockHeader tail) {
        return laterIndex == null || period.isAfterEnd(tail)
                ? Optional.empty()
                : Optional.of(createFinding(
                        Finding.Kind.MISSING_SEGMENT,
                        tail,
                        "no segment holds the last blocks of the period, before index " + laterIndex));
    }

    Optional<String> findEarlyEnd(BlockHeader tail) {
        boolean isBeforeSince = period.earlierEnds().isEmpty() && period.isBeforeStart(tail);
        if (laterIndex != null || period.isAfterEnd(tail) || (period.until().equals(Instant.MAX) && !isBeforeSince)) {
            return Optional.empty();
        }
        return Optional.of("shard " + shard + " ends at log time "
                + Instant.ofEpochMilli(tail.summary().timeMillis()) + ", before the "
                + (isBeforeSince ? "start" : "end") + " of the period");
    }

    /** Compares the log with the end of an earlier audit. */
    Optional<Finding> findDiscontinuity(CheckpointTable table, BlockHeader tail) throws IOException {
        AuditPeriod.End earlier = period.earlierEnds().get(shard);
        if (earlier == null) {
            return Optional.empty();
        }
        if (earlier.height() > tail.height()) {
            return Optional.of(createFinding(
                    Finding.Kind.CUT_TAIL,
                    tail,
                    "the log ends at height " + tail.height() + ", but the earlier audit verified height "
                            + earlier.height()));
        }
        CheckpointTable.Row row = table.findRow(earlier.height());
        return row != null && row.digest().toString().equals(earlier.checkpointHash())
                ? Optional.empty()
                : Optional.of(new Finding(
                        row == null ? Finding.Kind.MISSING_SEGMENT : Finding.Kind.CONFLICTING_CHECKPOINTS,
                        shard,
                        earlier.height(),
                        earlier.size(),
                        "the log does not hold the block at which the earlier audit ended"));
    }

    private Finding createFinding(Finding.Kind kind, BlockHeader tail, String message) {
        return new Finding(kind, shard, tail.height() + 1, tail.treeSize(), message);
    }
}
