package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.audit.Parallel;
import org.balvane.auditlog.audit.VerifiedSegment;
import org.balvane.auditlog.client.KeyLookup;
import org.balvane.auditlog.client.KeyQuery;
import org.balvane.auditlog.client.lookup.KeyMatcher;
import org.balvane.auditlog.client.lookup.LookupFilter;
import org.balvane.auditlog.client.lookup.LookupVerdict;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.client.seal.EntryFormat;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.Expiry;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.SegmentRange;
import org.jspecify.annotations.Nullable;

/** One lookup in an archive. Segments are searched in parallel, and each candidate is then read and verified like any entry. */
final class ArchiveLookup {
    private final ArchivedShard shard;
    private final KeyMatcher matcher;
    private final LookupVerdict.Method method;
    private final LookupFilter filter;
    private final long firstIndex;
    private final long endIndex;
    private final boolean reachesArchiveEnd;
    private final boolean exceedsArchive;
    private final @Nullable Expiry expiry;

    /** The runs of the range that an expiry removed, as first and end index. */
    private final NavigableMap<Long, Long> expiredRuns = new TreeMap<>();

    private @Nullable BlockHeader lastScanned;

    ArchiveLookup(ArchivedShard shard, KeyQuery query, KeyMatcher matcher, LookupVerdict.Method method)
            throws IOException, VerificationException, InterruptedException {
        this.shard = shard;
        this.matcher = matcher;
        this.method = method;
        expiry = shard.getExpiry();
        BlockHeader end = findRangeEnd(shard, query.untilMillis());
        RangeStart start = shard.findRangeStart(query.sinceMillis());
        firstIndex = start.index();
        endIndex = end == null ? 0 : end.treeSize();
        reachesArchiveEnd = query.untilMillis() > shard.getHead().summary().timeMillis();
        long lastNamedMillis =
                query.untilMillis() == KeyQuery.END_OF_TIME_MILLIS ? query.sinceMillis() : query.untilMillis();
        exceedsArchive = lastNamedMillis > shard.getHead().summary().timeMillis();
        filter = new LookupFilter(query, matcher, start, shard.getHead().toCheckpoint(), method);
    }

    LogSource.LookupResult findEntries(KeyLookup.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        List<ColdStorageException> coldSegments = new ArrayList<>();
        try (Stream<SegmentSearch> searches =
                Parallel.mapInOrder(planSearches(), search -> search.collectCandidates(shard, method))) {
            for (Iterator<SegmentSearch> iterator = searches.iterator(); iterator.hasNext(); ) {
                SegmentSearch search = iterator.next();
                try {
                    search.checkSuccess();
                } catch (ColdStorageException e) {
                    // A restore takes hours, so one run requests all that the lookup needs.
                    coldSegments.add(e);
                }
                if (coldSegments.isEmpty()) {
                    passMatches(search, sink);
                }
            }
        }
        if (!coldSegments.isEmpty()) {
            throw new ColdStorageException(coldSegments.size() + " segments cannot be read yet: "
                    + coldSegments.getFirst().getMessage()
                    + (method == LookupVerdict.Method.KEY_SCAN
                            ? "; --trust-index needs only the segments in which an index names a match"
                            : ""));
        }
        if (lastScanned != null) {
            shard.checkPrefix(lastScanned.toCheckpoint());
        }
        return new LogSource.LookupResult(
                filter.getVerdict(),
                ", the end of the archive at log time "
                        + EntryFormat.formatTime(shard.getHead().summary().timeMillis()),
                describeOmissions());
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
            if (shard.getSegments().listRanges().getFirst().firstHeight()
                    > expiry.header().height()) {
                throw new FormatException(
                        "the archive holds nothing of the time range: " + shard.describeExpiry(expiry), e);
            }
            return expiry.header();
        }
    }

    private String describeOmissions() {
        String text = "";
        if (expiry != null && !expiredRuns.isEmpty()) {
            text = (expiredRuns.lastKey() == firstIndex
                            ? "; searched from index " + expiredRuns.get(firstIndex) + " on only"
                            : expiredRuns.entrySet().stream()
                                    .map(run -> "[" + run.getKey() + ", " + run.getValue() + ")")
                                    .collect(Collectors.joining(", ", "; did not search the indexes ", "")))
                    + ", since " + shard.describeExpiry(expiry);
        }
        return text
                + (exceedsArchive ? "; the time range reaches beyond the archive, and that part was not searched" : "");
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
                searches.add(new SegmentSearch(range, matcher, nextIndex, endIndex));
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
        if (heldIndex > expiredSize) {
            throw new VerificationException("the archive lacks the entries from index "
                    + Math.max(nextIndex, expiredSize) + " to before index " + heldIndex + ", which may hold matches");
        }
        expiredRuns.put(nextIndex, heldIndex);
        return heldIndex;
    }

    private boolean isInRange(SegmentRange range) {
        return range.endIndex() > firstIndex && range.firstIndex() < endIndex;
    }

    private void passMatches(SegmentSearch search, KeyLookup.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        if (search.content != null) {
            extendScannedChain(search.range, search.content);
        }
        filter.addUnopened(search.unopenedCount, search.unopenedMembers);
        NavigableSet<Long> pending =
                new TreeSet<>(search.candidates.build().boxed().toList());
        while (!pending.isEmpty()) {
            sink.accept(filter.selectMatches(shard.readFirstPage(pending).stream()
                    .filter(entry -> pending.remove(entry.getIndex()))
                    .toList()));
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
