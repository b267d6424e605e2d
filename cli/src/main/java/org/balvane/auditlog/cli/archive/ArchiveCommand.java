package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies sealed segments to an archive. */
@Command(
        name = "archive",
        description =
                "Copies a node's log to a directory or an S3-compatible store, and verifies the copy. The node may be running.")
public final class ArchiveCommand implements Callable<Integer> {
    private static final Duration SEAL_TIMEOUT = Duration.ofSeconds(15);

    @Spec
    private CommandSpec spec;

    @Mixin
    private ArchiveOptions options;

    @Parameters(arity = "1..*", paramLabel = "DATA_DIRECTORY")
    private List<Path> paths;

    @Override
    public Integer call() throws IOException, InterruptedException, VerificationException {
        try (VerifiedArchive archive = options.open()) {
            for (DataDirectory directory : archive.openDataDirectories(paths)) {
                archiveDirectory(directory, archive);
            }
        }
        return ExitCode.SUCCESS;
    }

    private void archiveDirectory(DataDirectory directory, VerifiedArchive archive)
            throws IOException, InterruptedException, VerificationException {
        int shard = directory.getOrigin().shard();
        PrintWriter progress = spec.commandLine().getErr();
        Set<SegmentRange> archived = archive.list(shard);
        if (!directory.sealEntries(SEAL_TIMEOUT)) {
            progress.println("shard " + shard
                    + ": the node is not running, so the entries in its open segment are not archived");
        }
        int copiedCount = 0;
        for (SegmentFile file : directory.listSealedSegments()) {
            if (archived.add(file.range())) {
                archive.upload(shard, file);
                progress.println("shard " + shard + ": archived " + file.range());
                copiedCount++;
            }
        }
        spec.commandLine()
                .getOut()
                .println("shard " + shard + ": archived " + copiedCount + " segments; " + archive
                        + " holds every entry before index " + countContiguousEntries(archived));
    }

    private static long countContiguousEntries(Set<SegmentRange> ranges) {
        long height = 0;
        long entryCount = 0;
        for (SegmentRange range : ranges.stream()
                .sorted(Comparator.comparingLong(SegmentRange::firstHeight))
                .toList()) {
            if (range.firstHeight() <= height + 1 && range.lastHeight() > height) {
                height = range.lastHeight();
                entryCount = range.endIndex();
            }
        }
        return entryCount;
    }
}
