package org.balvane.auditlog.cli.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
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
    private final String omissions;
    private @Nullable BlockHeader lastScanned;

    ArchiveLookup(ArchivedShard shard, KeyQuery query, KeyMatcher matcher, LookupVerdict.Method method)
            throws IOException, VerificationException, InterruptedException {
        this.shard = shard;
        this.matcher = matcher;
        this.method = method;
        Expiry expiry = shard.getExpiry();
        if (expiry != null && query.untilMillis() <= expiry.header().summary().timeMillis()) {
            throw new FormatException("the archive holds nothing of the time range: " + expiry);
        }
        RangeStart start = shard.findRangeStart(query.sinceMillis());
        BlockHeader end = shard.findLastBefore(query.untilMillis());
        firstIndex =
                Math.max(start.index(), expiry == null ? 0 : expiry.header().treeSize());
        endIndex = end == null ? 0 : end.treeSize();
        reachesArchiveEnd = query.untilMillis() > shard.getHead().summary().timeMillis();
        long lastNamedMillis =
                query.untilMillis() == KeyQuery.END_OF_TIME_MILLIS ? query.sinceMillis() : query.untilMillis();
        omissions =
                (firstIndex > start.index() ? "; searched from index " + firstIndex + " on only, since " + expiry : "")
                        + (lastNamedMillis > shard.getHead().summary().timeMillis()
                                ? "; the time range reaches beyond the archive, and that part was not searched"
                                : "");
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
                    + coldSegments.getFirst().getMessage());
        }
        if (method == LookupVerdict.Method.SCAN && firstIndex < endIndex) {
            if (lastScanned == null || lastScanned.treeSize() < endIndex) {
                throw new VerificationException("the archive's segments end before index " + endIndex);
            }
            shard.proveConsistency(lastScanned.toCheckpoint());
        }
        return new LogSource.LookupResult(
                filter.getVerdict(),
                ", the end of the archive at log time "
                        + EntryFormat.formatTime(shard.getHead().summary().timeMillis()),
                omissions);
    }

    /** Assigns each entry of the range to one segment, or throws if the archive lacks one. */
    private Stream<SegmentSearch> planSearches() throws VerificationException {
        List<SegmentRange> ranges = shard.getSegments().listRanges();
        for (SegmentRange gap : shard.getExpectedRange().findGaps(ranges)) {
            if (isInRange(gap) || (reachesArchiveEnd && gap.endIndex() > endIndex)) {
                throw new VerificationException("the archive lacks " + gap + ", which may hold matches");
            }
        }
        return IntStream.range(0, ranges.size())
                .filter(i -> isInRange(ranges.get(i)))
                .mapToObj(i -> new SegmentSearch(
                        ranges.get(i),
                        matcher,
                        Math.max(firstIndex, i == 0 ? 0 : ranges.get(i - 1).endIndex()),
                        endIndex));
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

    /** The segments were chosen by their file names, so this proves that they leave nothing out. */
    private void extendScannedChain(SegmentRange range, VerifiedSegment content) throws VerificationException {
        if (lastScanned == null
                ? range.firstIndex() > firstIndex
                : !content.checkpointDigests().contains(VerifiedSegment.computeDigest(lastScanned))) {
            throw new VerificationException(
                    "the archive's segment of " + range + " does not continue the entries before it");
        }
        lastScanned = content.end();
    }
}
