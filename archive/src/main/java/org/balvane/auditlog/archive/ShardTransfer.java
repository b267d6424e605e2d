package org.balvane.auditlog.archive;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.custody.SegmentRebuilder;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/**
 * Adds segments of one shard to an archive, and tracks which of the archive's segments are verified and lie on one chain. A
 * segment that fails does not stop the others.
 */
public final class ShardTransfer {
    /** A run scrubs this many bytes of the segments that earlier runs verified, or as many as it copies if that is more. */
    private static final long MIN_SCRUBBED_BYTES = 256 << 20;

    private final VerifiedArchive target;
    private final int shard;
    private final PrintWriter progress;
    private final ArchiveListing listing;

    private final Set<SegmentRange> verifiedRanges = new HashSet<>();
    private final Map<Long, Long> digestsByHeight = new HashMap<>();
    private final List<Exception> failures = new ArrayList<>();
    private int copiedCount;
    private long copiedBytes;

    /** The verified ranges that rest on a marker, and that this run has not read. */
    private final Set<SegmentRange> unreadRanges = new HashSet<>();

    /** Returns the header that ends the source's own segment of {@code range}, or null if it is not known. */
    public interface SourceIndex {
        @Nullable
        BlockHeader findLastHeader(SegmentRange range);
    }

    /** Passes a verified copy of one segment to {@code user}. */
    public interface Source {
        void supplyCopy(VerifiedArchive.CopyUser user) throws IOException, VerificationException;
    }

    /**  Throws {@link ArchiveRefusalException} if the archive holds another log. */
    public ShardTransfer(VerifiedArchive target, int shard, SourceIndex sourceIndex, PrintWriter progress)
            throws IOException {
        this.target = target;
        this.shard = shard;
        this.progress = progress;
        listing = target.readListing(shard);
        Origin origin = target.getGenesis().getOrigin(shard);
        // A marker names no log. It counts if the source, a later segment or an index of this origin has its last
        // checkpoint.
        for (SegmentRange range : listing.listSegments().reversed()) {
            ArchiveListing.Marker marker = listing.findMarker(range);
            if (marker != null
                    && listing.findIndex(range) != null
                    && isOnChain(range.firstHeight() - 1, marker.startDigest())
                    && isOnChain(range.lastHeight(), marker.endDigest())
                    && (digestsByHeight.containsKey(range.lastHeight())
                            || isMarkedEnd(sourceIndex.findLastHeader(range), marker)
                            || isMarkedEnd(listing.readIndexedEnd(origin, range), marker))) {
                addVerified(range, marker);
                unreadRanges.add(range);
            }
        }
        if (verifiedRanges.isEmpty() && listing.isForeignTo(origin)) {
            throw new ArchiveRefusalException(Archive.getPrefix(shard) + " in " + target
                    + " holds the log of another cluster or shard; expected that of " + origin);
        }
    }

    public ArchiveListing getListing() {
        return listing;
    }

    public boolean isVerified(SegmentRange range) {
        return verifiedRanges.contains(range);
    }

    /** Returns whether verified segments with other bounds hold {@code range}, as they do after a node has fetched its history again. */
    public boolean isCoveredByOthers(SegmentRange range) {
        return listing.findSegment(range) == null
                && !range.findCover(verifiedRanges).isEmpty();
    }

    /** Fails the transfer if the archive's chain lacks {@code header}, the source's own at the end of one of its segments. */
    public void checkHeader(BlockHeader header) throws IOException {
        try {
            requireHeader(header);
        } catch (VerificationException | ColdStorageException e) {
            addFailure(e);
        }
    }

    /** Copies a segment unless the archive has a file of that name, which is never replaced. */
    public void copySegment(SegmentRange range, Source source) throws IOException {
        if (listing.findSegment(range) != null) {
            return;
        }
        try {
            source.supplyCopy((file, content) -> {
                checkChain(range, content);
                requireHeader(content.end());
                boolean isCopied = target.upload(shard, file);
                confirmCopy(range, file.path());
                if (isCopied) {
                    progress.println("shard " + shard + ": copied " + range);
                    copiedCount++;
                    copiedBytes += file.syncedLength();
                }
            });
        } catch (VerificationException | ColdStorageException e) {
            addFailure(e);
        }
    }

    /** Verifies the segments that were in the archive already, and scrubs the next of those whose present version has been verified before. */
    public void verifyExistingSegments() throws IOException {
        for (SegmentRange range : listing.listSegments()) {
            try {
                if (!verifiedRanges.contains(range)) {
                    confirmCopy(range, null);
                    progress.println("shard " + shard + ": verified and indexed " + range);
                }
            } catch (VerificationException | ColdStorageException e) {
                addFailure(e);
            }
        }
        ScrubCursor cursor = target.getScrubCursor(shard);
        long remainingBytes = Math.max(MIN_SCRUBBED_BYTES, copiedBytes);
        for (SegmentRange range : cursor.sortByDueTime(unreadRanges)) {
            Archive.StoredFile segment = Objects.requireNonNull(listing.findSegment(range));
            scrubSegment(range, segment);
            remainingBytes -= segment.size();
            if (remainingBytes <= 0) {
                cursor.store(range);
                break;
            }
        }
    }

    /**
     * Prints what the archive verifiably holds of the log up to the end of {@code expected} or its own end, and returns the gaps.
     *
     * @param verb says what happened to the copied segments
     * @param expiry excuses the gaps that it covers
     */
    public List<SegmentRange> printVerdict(
            String verb, SegmentRange expected, @Nullable Expiry expiry, PrintWriter output)
            throws IOException, VerificationException {
        if (expiry != null && expiry.getRange().findGaps(verifiedRanges).isEmpty()) {
            return printVerdict(verb, expected, null, output);
        }
        SegmentRange expired = expiry == null ? SegmentRange.EMPTY : expiry.getRange();
        SegmentRange whole = extendAfter(expired, expected);
        String expiryText = expiry == null ? null : expiry.toString();
        SegmentRange retentionGap = findLastExpiredGap(whole.findGaps(verifiedRanges));
        if (retentionGap != null) {
            whole = extendAfter(retentionGap, expected);
            expiryText = "the earlier entries have expired under the retention policy";
        }
        List<SegmentRange> gaps = whole.findGaps(verifiedRanges);
        String verdict;
        if (!gaps.isEmpty()) {
            verdict = "is incomplete: it has no verified copy of "
                    + gaps.stream().map(SegmentRange::toString).collect(Collectors.joining(", "));
        } else if (!failures.isEmpty()) {
            verdict = "is not confirmed: " + failures.size() + " segments failed";
        } else {
            String entries = expiryText == null
                    ? "every entry before index " + whole.endIndex()
                    : "every entry from index " + whole.firstIndex() + " to before index " + whole.endIndex();
            verdict = (unreadRanges.isEmpty() ? "holds " : "has a segment for ")
                    + entries
                    + (expiryText == null ? "" : "; " + expiryText);
        }
        output.println(
                "shard " + shard + ": " + verb + " " + copiedCount + " segments; " + target + " " + verdict
                        + (unreadRanges.isEmpty()
                                ? ""
                                : "; this run cannot confirm " + unreadRanges.size()
                                        + " segments, which earlier runs verified and it did not read; 'auditlog audit' reads all"));
        return gaps;
    }

    private SegmentRange extendAfter(SegmentRange expired, SegmentRange expected) {
        return new SegmentRange(expired.lastHeight() + 1, expired.lastHeight(), expired.endIndex(), expired.endIndex())
                .extendTo(List.of(expected))
                .extendTo(listing.listSegments());
    }

    /** Returns the last of {@code gaps} that no node can fill, since the newest verified segment shows its coded ranges as expired, or null. */
    private @Nullable SegmentRange findLastExpiredGap(List<SegmentRange> gaps)
            throws IOException, VerificationException {
        SegmentRange newest = verifiedRanges.stream()
                .max(Comparator.comparingLong(SegmentRange::lastHeight))
                .orElse(null);
        if (gaps.isEmpty() || newest == null) {
            return null;
        }
        long expiredHeight;
        try {
            expiredHeight =
                    target.readEndState(shard, newest).getRanges().expired().lastHeight();
        } catch (ColdStorageException _) {
            return null;
        }
        return gaps.reversed().stream()
                .filter(gap ->
                        expiredHeight > 0 && gap.lastHeight() <= expiredHeight + SegmentRebuilder.MAX_START_DISTANCE)
                .findFirst()
                .orElse(null);
    }

    /** Returns a {@link VerificationException} for each invalid segment, and an {@link IOException} for each that could not be read. */
    public List<Exception> listFailures() {
        return List.copyOf(failures);
    }

    /** An I/O error fails the command, but says nothing about the segment's content. */
    private void scrubSegment(SegmentRange range, Archive.StoredFile segment) {
        try {
            try {
                if (target.scrubCopy(segment)) {
                    unreadRanges.remove(range);
                }
            } catch (VerificationException e) {
                addFailure(e);
                unreadRanges.remove(range);
                verifiedRanges.remove(range);
                listing.revokeMarker(range);
            }
        } catch (IOException e) {
            addFailure(e);
        }
    }

    private void addFailure(Exception failure) {
        progress.println("shard " + shard + ": " + failure.getMessage());
        failures.add(failure);
    }

    private void confirmCopy(SegmentRange range, @Nullable Path original) throws IOException, VerificationException {
        addVerified(range, target.confirmCopy(shard, range, original, (_, content) -> checkChain(range, content)));
    }

    private static boolean isMarkedEnd(@Nullable BlockHeader end, ArchiveListing.Marker marker) {
        return end != null && VerifiedSegment.computeDigest(end).word0() == marker.endDigest();
    }

    /** Throws if a verified segment has another block than {@code header}, at its ends or inside. */
    private void requireHeader(BlockHeader header) throws IOException, VerificationException {
        Hash digest = VerifiedSegment.computeDigest(header);
        String conflict = "the source and " + target + " hold different blocks at height " + header.height();
        if (!isOnChain(header.height(), digest.word0())) {
            throw new VerificationException(conflict);
        }
        for (SegmentRange range : verifiedRanges) {
            if (range.firstHeight() <= header.height()
                    && header.height() < range.lastHeight()
                    && !listing.isHeaderIndexed(range, header)) {
                // The index may be damaged, so the segment decides.
                target.useVerifiedCopy(shard, range, null, (_, content) -> {
                    if (!content.checkpointDigests().contains(digest)) {
                        throw new VerificationException(conflict);
                    }
                });
            }
        }
    }

    private void addVerified(SegmentRange range, ArchiveListing.Marker marker) {
        verifiedRanges.add(range);
        digestsByHeight.put(range.firstHeight() - 1, marker.startDigest());
        digestsByHeight.put(range.lastHeight(), marker.endDigest());
    }

    private void checkChain(SegmentRange range, VerifiedSegment content) throws VerificationException {
        long height = range.firstHeight() - 1;
        for (Hash digest : content.checkpointDigests()) {
            if (!isOnChain(height, digest.word0())) {
                throw new VerificationException("the segment of " + range + " and another segment in " + target
                        + " certify different blocks at height " + height);
            }
            height++;
        }
    }

    private boolean isOnChain(long height, long digest) {
        return digestsByHeight.getOrDefault(height, digest) == digest;
    }
}
