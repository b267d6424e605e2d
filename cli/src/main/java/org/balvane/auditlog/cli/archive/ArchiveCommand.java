package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.balvane.auditlog.archive.NodeExpiries;
import org.balvane.auditlog.archive.S3Archive;
import org.balvane.auditlog.archive.ShardTransfer;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.audit.Audit;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ErrorHandler;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.custody.ArchivedCatalog;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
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

    private final List<CommandException> failures = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException, VerificationException {
        // A scheduled run must not incur the cost of restoring years of segments.
        try (VerifiedArchive archive = options.open(S3Archive.Settings::withoutRestores)) {
            for (DataDirectory directory : archive.openDataDirectories(paths)) {
                try {
                    archiveDirectory(directory, archive);
                } catch (FileSystemException e) {
                    // A wrong path or permission is bad input, which a retry does not cure.
                    throw e;
                } catch (IOException e) {
                    addFailure(directory.getOrigin().shard(), ErrorHandler.describe(e));
                }
            }
        }
        CommandException.throwMostSevere(failures);
        return ExitCode.SUCCESS;
    }

    private void archiveDirectory(DataDirectory directory, VerifiedArchive archive)
            throws IOException, InterruptedException, VerificationException {
        int shard = directory.getOrigin().shard();
        if (!directory.sealEntries(SEAL_TIMEOUT)) {
            addFailure(
                    shard,
                    "the entries in the open segment are not archived, since the node did not seal it within "
                            + SEAL_TIMEOUT.toSeconds()
                            + " s; start the node, or run 'auditlog prune' if its disk is full, and run the command again");
        }
        SegmentRange expected = directory.readSealedRange();
        Snapshot sealedEnd = directory.readSealedEnd();
        if (sealedEnd != null && !archive.getGenesis().isRetained(sealedEnd.header())) {
            addFailure(
                    shard,
                    "nothing is archived, since the node's log ends beyond the point of the disaster recovery of epoch "
                            + archive.getGenesis().findExcludingEpoch(sealedEnd.header())
                            + "; start the node, and run the command again once it has rejoined");
            return;
        }
        List<SegmentFile> files = directory.listSealedSegments();

        ShardTransfer transfer = new ShardTransfer(
                archive, shard, directory::findLastHeader, spec.commandLine().getErr());
        NodeExpiries expiries;
        // Without the records, the segments up to this height may be expired, and no gap can be judged.
        long undecidedHeight = 0;
        try {
            expiries = NodeExpiries.read(
                    directory,
                    transfer.getListing(),
                    archive.getGenesis(),
                    spec.commandLine().getErr());
        } catch (ColdStorageException e) {
            expiries = new NodeExpiries(NodeExpiries.readMemberName(directory, archive.getGenesis()), null, null);
            undecidedHeight = transfer.getListing().getClaimedExpiryHeight();
            addFailure(
                    shard,
                    "only the segments after height " + undecidedHeight
                            + " are archived, and nothing is confirmed, since " + e.getMessage());
        }
        transfer.getListing().registerMember(expiries.memberName());
        transfer.getListing().markMemberListComplete();
        // In a shared archive, such a file may belong to another account.
        archive.deleteAbandonedFiles(shard, false)
                .forEach(problem -> spec.commandLine().getErr().println("shard " + shard + ": " + problem));
        Expiry ownExpiry = expiries.own();
        // The node neither uses nor repairs a segment that another one contains.
        SegmentRange lastArchived = SegmentRange.EMPTY;
        for (SegmentFile file : files) {
            SegmentRange range = Objects.requireNonNull(file.range());
            if (range.firstHeight() > undecidedHeight
                    && (ownExpiry == null || !ownExpiry.covers(range))
                    && !lastArchived.contains(range)) {
                SegmentRange part = transfer.getListing().findUnexpiredPart(range, ownExpiry);
                if (transfer.isCoveredByOthers(part)) {
                    transfer.checkHeader(directory.readLastHeader(range));
                    expected = expected.extendTo(List.of(range));
                    continue;
                }
                transfer.copySegment(part, user -> {
                    VerifiedSegment content = Audit.verifySegment(archive.getGenesis(), shard, file);
                    if (part.equals(range)) {
                        user.accept(file, content);
                    } else {
                        archive.useUnexpiredPart(shard, transfer.getListing(), file, part, user);
                    }
                });
                lastArchived = transfer.isVerified(part) ? range : lastArchived;
            }
            expected = expected.extendTo(List.of(range));
        }
        transfer.verifyExistingSegments();
        new ArchivedCatalog(archive.getStore(), shard).uploadFrom(directory.getPath());
        if (sealedEnd != null) {
            transfer.checkHeader(sealedEnd.header());
        }
        if (!files.isEmpty()) {
            transfer.checkHeader(directory.readLastHeader(files.stream()
                    .map(file -> Objects.requireNonNull(file.range()))
                    .reduce((first, second) -> second.lastHeight() > first.lastHeight() ? second : first)
                    .orElseThrow()));
        }
        failures.addAll(TransferFailures.convertFailures(transfer));
        if (undecidedHeight > 0) {
            return;
        }
        List<SegmentRange> gaps = transfer.printVerdict(
                "archived", expected, expiries.excusing(), spec.commandLine().getOut());
        if (!gaps.isEmpty()) {
            addFailure(
                    shard,
                    "neither the node nor the archive holds " + gaps.getFirst()
                            + "; run the command again once the node has fetched them, or after copying their segments from another archive"
                            + ". 'verify log --rebuild-directory' rebuilds those of coded history");
        }
    }

    private void addFailure(int shard, String message) {
        // Only one failure becomes the command's last line.
        spec.commandLine().getErr().println("shard " + shard + ": " + message);
        failures.add(new CommandException(ExitCode.UNAVAILABLE, "shard " + shard + ": " + message));
    }
}
