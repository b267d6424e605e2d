package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.balvane.auditlog.client.SpanReader.Span;
import org.balvane.auditlog.client.lookup.IndexPlanner;
import org.balvane.auditlog.client.lookup.ReferencedEvents.MissingEvent;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.RunHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the referenced events of one shard that a {@link VerifiedIndexSearch} has skipped. An event is saved at about the time of its
 * references, so this reads its first patient's entries outwards from that time, and not that patient's whole history. Blocking, and not
 * thread-safe.
 */
final class ReferenceSearch {
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceSearch.class);
    private static final long FIRST_RADIUS = 1024;
    private static final int RADIUS_FACTOR = 8;

    private final ClusterSearch scan;
    private final ShardSearch search;
    private final IndexPlanner planner;
    private final Span range;
    private final Map<PostingQuery, long[]> postings = new HashMap<>();
    private final Set<Long> readIndexes = new HashSet<>();

    ReferenceSearch(ClusterSearch scan, IndexPlanner planner) {
        this.scan = scan;
        this.planner = planner;
        search = scan.search();
        range = new Span(planner.getFirstPlannedIndex(), planner.getPlannedEndIndex());
    }

    void fetchMissingEvents() throws IOException, VerificationException, InterruptedException {
        try {
            searchIndex();
        } catch (IOException | VerificationException e) {
            LOG.warn(
                    "Scanning shard {} for referenced events, since the index is unusable: {}",
                    search.getShard(),
                    e.getMessage());
            scan.scanEntries(range.firstIndex(), range.endIndex(), search::addReferencedEntries);
        }
    }

    private void searchIndex() throws IOException, VerificationException, InterruptedException {
        Map<Long, Long> indexesByTime = findIndexesOfTimes();
        try (VerifiedIndex index = new VerifiedIndex(scan.shard());
                SpanReader reader = new SpanReader(scan.shard(), scan.head())) {
            List<RunHeader> runs = listRuns(index);
            for (long radius = FIRST_RADIUS; ; radius *= RADIUS_FACTOR) {
                Map<PostingQuery, List<Span>> windowsByQuery = new HashMap<>();
                for (MissingEvent event : search.listMissingEvents()) {
                    long center = indexesByTime.getOrDefault(event.timeMillis(), range.firstIndex());
                    Span window = new Span(
                            Math.max(range.firstIndex(), center - radius), Math.min(range.endIndex(), center + radius));
                    listQueries(runs, event, window)
                            .forEach(query -> windowsByQuery
                                    .computeIfAbsent(query, _ -> new ArrayList<>())
                                    .add(window));
                }
                readWindows(index, reader, runs, windowsByQuery);
                if (radius >= range.endIndex() - range.firstIndex()
                        || search.listMissingEvents().isEmpty()) {
                    return;
                }
            }
        }
    }

    /** The result only orders the search, so an expired time is left out. */
    private Map<Long, Long> findIndexesOfTimes() throws IOException, VerificationException, InterruptedException {
        Map<Long, Long> indexesByTime = new HashMap<>();
        TimeSearch times = new TimeSearch(scan.shard(), scan.head());
        try (QuerySession session = new QuerySession(scan.shard(), null)) {
            for (long timeMillis : search.listMissingEvents().stream()
                    .map(MissingEvent::timeMillis)
                    .distinct()
                    .toList()) {
                try {
                    session.run(connection -> times.fetchLastHeaderBefore(session, connection, timeMillis))
                            .ifPresent(header -> indexesByTime.put(
                                    timeMillis, Math.clamp(header.treeSize(), range.firstIndex(), range.endIndex())));
                } catch (PrunedException e) {
                    LOG.debug("No node has the log time {}", timeMillis, e);
                }
            }
        }
        return indexesByTime;
    }

    /** Returns the confirmed runs, and scans the parts of the range between them. */
    private List<RunHeader> listRuns(VerifiedIndex index)
            throws IOException, VerificationException, InterruptedException {
        List<RunHeader> runs = new ArrayList<>();
        long coveredEnd = range.firstIndex();
        while (coveredEnd < range.endIndex()) {
            List<RunHeader> page = index.listRuns(coveredEnd, range.endIndex());
            if (page.isEmpty()) {
                break;
            }
            for (RunHeader run : page) {
                scan.scanEntries(coveredEnd, run.id().firstIndex(), search::addReferencedEntries);
                coveredEnd = run.id().getEndIndex();
                runs.add(run);
            }
        }
        scan.scanEntries(coveredEnd, range.endIndex(), search::addReferencedEntries);
        return runs;
    }

    private List<PostingQuery> listQueries(List<RunHeader> runs, MissingEvent event, Span window) {
        Set<Long> prefixes = planner.computeTagPrefixes(event.reference().key());
        return runs.stream()
                .map(RunHeader::id)
                .filter(id -> id.getEndIndex() > window.firstIndex() && id.firstIndex() < window.endIndex())
                .flatMap(id -> prefixes.stream().map(prefix -> new PostingQuery(id, prefix, 0)))
                .toList();
    }

    private void readWindows(
            VerifiedIndex index, SpanReader reader, List<RunHeader> runs, Map<PostingQuery, List<Span>> windowsByQuery)
            throws IOException, VerificationException, InterruptedException {
        postings.putAll(index.findPostings(
                runs,
                windowsByQuery.keySet().stream()
                        .filter(query -> !postings.containsKey(query))
                        .toList(),
                range.endIndex()));
        NavigableSet<Long> unreadIndexes = new TreeSet<>();
        for (Map.Entry<PostingQuery, List<Span>> windows : windowsByQuery.entrySet()) {
            long[] indexes = postings.get(windows.getKey());
            if (indexes == null) {
                throw new IOException("a referenced key has too many postings");
            }
            LongStream.of(indexes)
                    .filter(entryIndex -> windows.getValue().stream()
                            .anyMatch(window -> entryIndex >= window.firstIndex() && entryIndex < window.endIndex()))
                    .filter(readIndexes::add)
                    .forEach(unreadIndexes::add);
        }
        reader.readSpans(
                unreadIndexes.stream()
                        .map(entryIndex -> new Span(entryIndex, entryIndex + 1))
                        .toList(),
                (span, entries, pruned) -> {
                    search.addReferencedEntries(entries);
                    if (pruned != null) {
                        search.addUnsearched(span.firstIndex(), 1, String.valueOf(pruned.getMessage()));
                    }
                });
    }
}
