package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.balvane.auditlog.archive.ArchiveListing;
import org.balvane.auditlog.archive.FragmentTransfer;
import org.balvane.auditlog.archive.ShardTransfer;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.cli.CommandException;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.custody.ArchivedCatalog;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.Expiry;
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
                "Copies the segments of an archive, or the files of a fragment store, to a directory for 'audit' or 'verify log'. Keeps those already there.")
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
        List<CommandException> failures = new ArrayList<>();
        try (VerifiedArchive source = options.open();
                VerifiedArchive target =
                        new VerifiedArchive(source.getGenesis(), new DirectoryArchive(outputDirectory))) {
            boolean foundFile = false;
            for (int shard : source.selectShards(selectedShard)) {
                long fragmentCount = FragmentTransfer.copyFragments(
                        source.getStore(),
                        target.getStore(),
                        source.getGenesis().getOrigin(shard));
                if (fragmentCount > 0) {
                    foundFile = true;
                    spec.commandLine()
                            .getOut()
                            .println("shard " + shard + ": " + target + " has the " + fragmentCount + " range files of "
                                    + source + ", unverified");
                }
                ArchiveListing listing = source.readListing(shard);
                List<SegmentRange> ranges = listing.listSegments();
                if (ranges.isEmpty()) {
                    ArchiveListing copy = target.readListing(shard);
                    List<SegmentRange> explained = new ArrayList<>(copy.listSegments());
                    copy.readExpiries(source.getGenesis()).forEach(expiry -> explained.add(expiry.getRange()));
                    listing.getExpectedRange()
                            .findGaps(explained)
                            .forEach(gap -> failures.add(createGapFailure(shard, gap)));
                    spec.commandLine().getOut().println("shard " + shard + ": " + source + " holds no segment");
                    continue;
                }
                foundFile = true;
                List<Expiry> expiries = listing.readExpiries(source.getGenesis());
                BlockHeader end = listing.readIndexedEnd(
                        source.getGenesis().getOrigin(shard),
                        Collections.max(ranges, Comparator.comparingLong(SegmentRange::lastHeight)));
                ShardTransfer transfer = new ShardTransfer(
                        target, shard, _ -> null, spec.commandLine().getErr());
                // The copy may replace the archive.
                for (String name : listing.getMemberNames()) {
                    transfer.getListing().registerMember(name);
                }
                if (listing.hasCompleteMemberList()) {
                    transfer.getListing().markMemberListComplete();
                }
                for (Expiry expiry : expiries) {
                    target.uploadExpiry(expiry);
                }
                for (SegmentRange range : ranges) {
                    transfer.copySegment(range, user -> source.useVerifiedCopy(shard, range, null, user));
                }
                transfer.verifyExistingSegments();
                new ArchivedCatalog(source.getStore(), shard).copyTo(target.getStore());
                if (end != null) {
                    transfer.checkHeader(end);
                }
                // The output directory may have records of its own, or from another source.
                List<Expiry> copyExpiries = target.readListing(shard).readExpiries(source.getGenesis());
                List<SegmentRange> gaps = transfer.printVerdict(
                        "downloaded",
                        listing.getExpectedRange(),
                        copyExpiries.isEmpty() ? null : copyExpiries.getLast(),
                        spec.commandLine().getOut());
                failures.addAll(TransferFailures.convertFailures(transfer));
                if (!gaps.isEmpty()) {
                    failures.add(createGapFailure(shard, gaps.getFirst()));
                }
            }
            if (!foundFile) {
                throw new FormatException("--archive is '" + source + "', which holds no segment to download");
            }
        }
        CommandException.throwMostSevere(failures);
        return ExitCode.SUCCESS;
    }

    private CommandException createGapFailure(int shard, SegmentRange gap) {
        return new CommandException(
                ExitCode.UNAVAILABLE,
                "shard " + shard + ": " + outputDirectory + " lacks " + gap
                        + "; download another member's archive into the same directory");
    }
}
