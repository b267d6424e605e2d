package org.balvane.auditlog.cli.archive;

import java.time.Instant;
import java.util.Objects;
import org.balvane.auditlog.format.BlockHeader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how much of a log's start {@code prune} or {@code expire} deletes. Exactly one is set. */
final class Cutoff {
    @Option(names = "--before-index", paramLabel = "INDEX", description = "Keep the entries from this index on.")
    @Nullable
    Long index;

    @Option(
            names = "--before-time",
            paramLabel = "TIME",
            description = "Keep the entries from this time on, such as 2027-01-01T00:00:00Z.")
    @Nullable
    Instant time;

    /** Returns whether the block of {@code header} lies before the cutoff, by its tree size or its log time. */
    boolean isAfter(BlockHeader header) {
        return index != null
                ? header.treeSize() <= index
                : Instant.ofEpochMilli(header.summary().timeMillis()).isBefore(Objects.requireNonNull(time));
    }
}
