package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies an archive to a local directory. */
@Command(
        name = "download",
        description =
                "Copies an archive's segments to a directory for 'audit' or 'verify log'. Skips those already there.")
public final class DownloadCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private ArchiveOptions options;

    @Option(names = "--shard", paramLabel = "SHARD", description = "Copy only this shard.")
    private @Nullable Integer selectedShard;

    @Parameters(paramLabel = "OUTPUT_DIRECTORY")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException, VerificationException {
        try (VerifiedArchive archive = options.open();
                Archive target = new DirectoryArchive(outputDirectory)) {
            if (selectedShard != null) {
                downloadShard(
                        FormatException.checkRange("--shard", selectedShard, 0, archive.getShardCount() - 1),
                        archive,
                        target);
            } else {
                for (int shard = 0; shard < archive.getShardCount(); shard++) {
                    downloadShard(shard, archive, target);
                }
            }
        }
        return ExitCode.SUCCESS;
    }

    private void downloadShard(int shard, VerifiedArchive archive, Archive target)
            throws IOException, VerificationException {
        Set<SegmentRange> ranges = archive.list(shard);
        int archivedCount = ranges.size();
        target.list(shard).forEach(ranges::remove);
        for (SegmentRange range : ranges) {
            archive.download(shard, range, target);
            spec.commandLine().getErr().println("shard " + shard + ": downloaded " + range);
        }
        spec.commandLine()
                .getOut()
                .println("shard " + shard + ": downloaded " + ranges.size() + " of " + archivedCount + " segments");
    }
}
