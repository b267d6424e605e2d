package org.balvane.auditlog.cli.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.balvane.auditlog.archive.ArchiveListing;
import org.balvane.auditlog.archive.NodeExpiries;
import org.balvane.auditlog.archive.VerifiedArchive;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.cli.ExitCode;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.DataDirectory;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentRange;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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
        NodeExpiries expiries = NodeExpiries.read(
                directory, listing, archive.getGenesis(), spec.commandLine().getErr());
        checkEarlierCopies(directory, archive, listing);
        Expiry expiry = expiries.own();
        if (expiry != null && cutoff.isAfter(expiry.header())) {
            byteCount += directory.expire(expiry);
            spec.commandLine()
                    .getErr()
                    .println("shard " + shard + ": " + expiry + ", so the node keeps no index of them");
        }
        List<SegmentFile> files = directory.listSealedSegments();
        SegmentRange lastPruned = SegmentRange.EMPTY;
        for (SegmentFile file : files) {
            SegmentRange range = Objects.requireNonNull(file.range());
            if (lastPruned.contains(range)) {
                byteCount += file.syncedLength();
                continue;
            }
            BlockHeader end = directory.readLastHeader(range);
            if (!cutoff.isAfter(end)) {
                break;
            }
            SegmentRange part = listing.findUnexpiredPart(range, expiry);
            List<SegmentRange> cover =
                    listing.findSegment(part) == null ? part.findCover(listing.listSegments()) : List.of(part);
            if (cover.isEmpty()) {
                throw new VerificationException("shard " + shard + ": " + archive + " lacks " + part
                        + ", so that segment and later ones were kept; run 'auditlog archive' first");
            }
            Set<Hash> digests = new HashSet<>();
            for (SegmentRange earlier : cover.subList(0, cover.size() - 1)) {
                archive.useStoredCopy(shard, earlier, null, (_, content) -> extendChain(digests, content, earlier));
            }
            archive.useStoredCopy(shard, cover.getLast(), file.path(), (copy, content) -> {
                extendChain(digests, content, cover.getLast());
                if (!content.checkpointDigests().contains(VerifiedSegment.computeDigest(end))) {
                    throw new VerificationException(
                            "shard " + shard + ": the copy of " + range + " in " + archive
                                    + " certifies other blocks than the node's segment, so that segment and later ones were kept; run 'auditlog verify log' on both");
                }
                listing.registerMember(expiries.memberName());
                for (SegmentRange stored : cover) {
                    archive.syncCopy(shard, file, stored, expiries.memberName());
                }
                // These go first, because the archive may hold only the containing segment, which a repeated run would
                // not list.
                for (SegmentFile other : files) {
                    if (!other.equals(file) && range.contains(Objects.requireNonNull(other.range()))) {
                        BlockHeader otherEnd = directory.findLastHeader(other.range());
                        if (otherEnd != null && !digests.contains(VerifiedSegment.computeDigest(otherEnd))) {
                            throw new VerificationException(
                                    "shard " + shard + ": the node's segments of " + range + " and " + other.range()
                                            + " hold different blocks, so they and later ones were kept");
                        }
                        directory.deleteContainedSegment(other.range());
                    }
                }
                directory.prune(range, cover.equals(List.of(range)) ? copy.path() : file.path(), archive.toString());
            });
            spec.commandLine().getErr().println("shard " + shard + ": pruned " + range);
            prunedCount++;
            lastPruned = range;
            byteCount += file.syncedLength();
        }
        spec.commandLine()
                .getOut()
                .println("shard " + shard + ": pruned " + prunedCount + " segments and freed " + byteCount + " bytes");
    }

    /** An archive has no identity, so this shows whether the location is still the one that earlier runs pruned to. */
    private static void checkEarlierCopies(DataDirectory directory, VerifiedArchive archive, ArchiveListing listing)
            throws IOException, VerificationException {
        SegmentRange last = directory.listPruned().reversed().stream()
                .filter(range -> directory.readArchiveLocation(range).equals(archive.toString()))
                .findFirst()
                .orElse(null);
        if (last != null
                && last.lastHeight() > listing.getClaimedExpiryHeight()
                && listing.listSegments().stream()
                        .noneMatch(range ->
                                range.firstHeight() <= last.lastHeight() && last.lastHeight() <= range.lastHeight())) {
            throw new VerificationException(
                    "shard " + directory.getOrigin().shard() + ": " + archive + " lacks " + last
                            + ", which this node has pruned to it, so nothing was deleted; mount the archive's volume, or copy that segment from another archive");
        }
    }

    /** Adds the checkpoints of {@code content}, which must start at one of {@code digests}, unless it is the first segment of a cover. */
    private static void extendChain(Set<Hash> digests, VerifiedSegment content, SegmentRange range)
            throws VerificationException {
        if (!digests.isEmpty() && !digests.contains(content.checkpointDigests().getFirst())) {
            throw new VerificationException("the archived segment of " + range
                    + " does not continue the one before it, so the node's segments from there on were kept");
        }
        digests.addAll(content.checkpointDigests());
    }
}
