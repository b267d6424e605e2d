package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ArchiveListing;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Deletes archived segments from a data directory. */
@Command(
        name = "prune",
        description = "Deletes a node's oldest segments, each after reading its archived copy back and verifying it."
                + " The node may be running, and still proves the pruned entries.")
public final class PruneCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ArchiveOptions options;

    @ArgGroup(multiplicity = "1")
    private Cutoff cutoff = new Cutoff();

    @Parameters(arity = "1..*", paramLabel = "DATA_DIRECTORY")
    private List<Path> paths;

    static final class Cutoff {
        @Option(names = "--before-index", paramLabel = "INDEX", description = "Keep the entries from this index on.")
        private @Nullable Long index;

        @Option(
                names = "--before-time",
                paramLabel = "TIME",
                description = "Keep the entries from this log time on, such as 2027-01-01T00:00:00Z.")
        private @Nullable Instant time;

        boolean allowsPruning(DataDirectory directory, SegmentRange range) throws IOException {
            return index != null
                    ? range.endIndex() <= index
                    : Instant.ofEpochMilli(
                                    directory.readLastHeader(range).summary().timeMillis())
                            .isBefore(Objects.requireNonNull(time));
        }
    }

    @Override
    public Integer call() throws IOException, VerificationException {
        try (VerifiedArchive archive = options.open()) {
            for (DataDirectory directory : archive.openDataDirectories(paths)) {
                pruneDirectory(directory, archive);
            }
        }
        return ExitCode.SUCCESS;
    }

    private void pruneDirectory(DataDirectory directory, VerifiedArchive archive)
            throws IOException, VerificationException {
        int shard = directory.getOrigin().shard();
        ArchiveListing listing = archive.readListing(shard);
        int prunedCount = 0;
        long byteCount = 0;
        for (SegmentFile file : directory.listSealedSegments()) {
            SegmentRange range = Objects.requireNonNull(file.range());
            if (!cutoff.allowsPruning(directory, range)) {
                break;
            }
            if (listing.findSegment(range) == null) {
                throw new VerificationException("shard " + shard + ": " + archive + " lacks " + range
                        + ", so that segment and later ones were kept; run 'auditlog archive' first");
            }
            archive.useVerifiedCopy(shard, range, (_, content) -> {
                if (!content.end().equals(directory.readLastHeader(range))) {
                    throw new VerificationException(
                            "shard " + shard + ": the copy of " + range + " in " + archive
                                    + " certifies other blocks than the node's segment, so that segment and later ones were kept; run 'auditlog verify log' on both");
                }
            });
            directory.prune(range, archive.toString());
            spec.commandLine().getErr().println("shard " + shard + ": pruned " + range);
            prunedCount++;
            byteCount += file.syncedLength();
        }
        spec.commandLine()
                .getOut()
                .println("shard " + shard + ": pruned " + prunedCount + " segments and freed " + byteCount + " bytes");
    }
}
