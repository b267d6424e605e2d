package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.Parallel;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.client.lookup.LookupQuery;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/** A lookup in one shard of an archive. Segments are searched in parallel, and each candidate is then read and verified like any entry. */
final class ArchiveLookup {
    private final ArchivedShard shard;
    private final ShardSearch search;
    private final long firstIndex;
    private final long endIndex;
    private final boolean reachesArchiveEnd;
    private final @Nullable Expiry expiry;
    private @Nullable BlockHeader lastScanned;

    ArchiveLookup(ArchivedShard shard, ShardSearch search)
            throws IOException, VerificationException, InterruptedException {
        this.shard = shard;
        this.search = search;
        expiry = shard.getExpiry();
        LookupQuery query = search.getQuery();
        Instant archiveEnd = Instant.ofEpochMilli(shard.getHead().summary().timeMillis());
        BlockHeader end = findRangeEnd(shard, query.savePeriod().getUntilMillis());
        endIndex = end == null ? 0 : end.treeSize();
        firstIndex = search.startRange(shard.getHead().treeSize(), archiveEnd, shard::findRangeStart)
                .index();
        reachesArchiveEnd = query.savePeriod().getUntilMillis() > archiveEnd.toEpochMilli();
        if (reachesArchiveEnd
                && (query.eventPeriod().hasBoundAfter(archiveEnd)
                        || query.savePeriod().hasBoundAfter(archiveEnd))) {
            search.addUnsearched("the time range reaches beyond the archive");
        }
    }

    /** Adds each segment that is in cold storage to {@code coldSegments}, and passes no match after the first of them. */
    void searchSegments(Semaphore segmentPermits, Queue<ColdStorageException> coldSegments)
            throws IOException, VerificationException, InterruptedException {
        boolean isRestored = true;
        try (Stream<SegmentSearch> segments =
                Parallel.mapInOrder(planSearches(), segment -> segment.collectCandidates(shard, segmentPermits))) {
            for (Iterator<SegmentSearch> iterator = segments.iterator(); iterator.hasNext(); ) {
                SegmentSearch segment = iterator.next();
                try {
                    segment.checkSuccess();
                } catch (ColdStorageException e) {
                    coldSegments.add(e);
                    isRestored = false;
                }
                if (isRestored) {
                    passCandidates(segment);
                }
            }
        }
        if (isRestored && lastScanned != null) {
            shard.checkPrefix(lastScanned.toCheckpoint());
        }
    }

    /** Returns the last header before {@code untilMillis} or, if that block is expired, the last expired one. */
    private static @Nullable BlockHeader findRangeEnd(ArchivedShard shard, long untilMillis)
            throws IOException, VerificationException {
        try {
            return shard.findLastBefore(untilMillis);
        } catch (HistoryUnavailableException e) {
            Expiry expiry = shard.getExpiry();
            if (e.getReason() != HistoryUnavailableException.Reason.GAP
                    || expiry == null
                    || untilMillis > expiry.header().summary().timeMillis()) {
                throw e;
            }
            return expiry.header();
        }
    }

    /**
     * Assigns each entry of the range to one segment, or throws if the archive lacks one that is not expired. Only the names of
     * searched segments count, and each search verifies its name.
     */
    private Stream<SegmentSearch> planSearches() throws VerificationException {
        if (reachesArchiveEnd) {
            shard.checkTail();
        }
        Deque<SegmentSearch> searches = new ArrayDeque<>();
        long nextIndex = firstIndex;
        for (SegmentRange range : shard.getSegments().listRanges()) {
            if (isInRange(range)) {
                nextIndex = skipExpired(nextIndex, range.firstIndex());
                searches.add(new SegmentSearch(range, search, nextIndex, endIndex));
                nextIndex = Math.max(nextIndex, range.endIndex());
            }
        }
        skipExpired(nextIndex, endIndex);
        // A finished search holds its segment's digests, so the queue must not retain it.
        return IntStream.range(0, searches.size()).mapToObj(_ -> searches.removeFirst());
    }

    /** Records the entries from {@code nextIndex} to {@code heldIndex}, if any, as expired, and returns the index after them. */
    private long skipExpired(long nextIndex, long heldIndex) throws VerificationException {
        if (heldIndex <= nextIndex) {
            return nextIndex;
        }
        long expiredSize = expiry == null ? 0 : expiry.header().treeSize();
        if (expiry == null || heldIndex > expiredSize) {
            throw new VerificationException("the archive lacks the entries from index "
                    + Math.max(nextIndex, expiredSize) + " to before index " + heldIndex + ", which may hold matches");
        }
        search.addUnsearched(nextIndex, heldIndex - nextIndex, shard.describeExpiry(expiry));
        return heldIndex;
    }

    private boolean isInRange(SegmentRange range) {
        return range.endIndex() > firstIndex && range.firstIndex() < endIndex;
    }

    private void passCandidates(SegmentSearch segment) throws IOException, VerificationException, InterruptedException {
        if (segment.content != null) {
            extendScannedChain(segment.range, segment.content);
        }
        NavigableSet<Long> pending =
                new TreeSet<>(segment.candidates.build().boxed().toList());
        while (!pending.isEmpty()) {
            search.addCandidates(shard.readFirstPage(pending).stream()
                    .filter(entry -> pending.remove(entry.getIndex()))
                    .toList());
        }
    }

    /** The segments were chosen by their file names, so this proves that they lie on one chain. */
    private void extendScannedChain(SegmentRange range, VerifiedSegment content) throws VerificationException {
        if (lastScanned != null && range.firstHeight() > lastScanned.height() + 1) {
            // The plan has established that the blocks in between are expired or hold no entry.
            shard.checkPrefix(lastScanned.toCheckpoint());
        } else if (lastScanned != null
                && !content.checkpointDigests().contains(VerifiedSegment.computeDigest(lastScanned))) {
            throw new VerificationException(
                    "the archive's segment of " + range + " does not continue the entries before it");
        }
        lastScanned = content.end();
    }
}
