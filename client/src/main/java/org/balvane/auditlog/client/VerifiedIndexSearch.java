package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.balvane.auditlog.client.SpanReader.Span;
import org.balvane.auditlog.client.lookup.IndexPlanner;
import org.balvane.auditlog.client.lookup.IndexPlanner.RunPlan;
import org.balvane.auditlog.client.lookup.ShardSearch;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.EntryGroup;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.Postings;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches one shard through its {@link VerifiedIndex}, and scans every part for which that has no answer. Blocking, and not thread-safe. */
final class VerifiedIndexSearch {
    /** A shorter range is scanned as quickly, which needs no declaration of a writer. */
    static final int MIN_ENTRY_COUNT = 4 * RunId.MIN_ENTRY_COUNT;

    private static final Logger LOG = LoggerFactory.getLogger(VerifiedIndexSearch.class);

    /** A request for one span takes about as long as a scan of this many entries. */
    private static final int SPAN_COST_ENTRY_COUNT = 32;

    /** A node deletes a merged run's children, so a request can fail once without a fault. */
    private static final int MAX_ATTEMPT_COUNT = 2;

    private static final int FALLBACK_GROWTH_FACTOR = 4;

    /** The part of a run in the range, and what to read of it. {@code spans} is null if a scan is faster. */
    private record Step(Span range, RunPlan plan, @Nullable List<Span> spans) {}

    private final ShardContext shard;
    private final ClusterSearch scan;
    private final ShardSearch search;
    private final IndexPlanner planner;

    VerifiedIndexSearch(ClusterSearch scan, IndexPlanner planner) {
        this.scan = scan;
        this.planner = planner;
        shard = scan.shard();
        search = scan.search();
    }

    void searchRange(long firstIndex, long endIndex) throws IOException, VerificationException, InterruptedException {
        long searchedEnd = firstIndex;
        long fallbackEntryCount = MIN_ENTRY_COUNT;
        try (SpanReader reader = new SpanReader(shard, scan.head())) {
            for (long plannedEnd = firstIndex; endIndex - plannedEnd >= RunId.MIN_ENTRY_COUNT; ) {
                List<Step> steps = tryPlanSteps(plannedEnd, endIndex);
                if (steps == null) {
                    // The node may be back long before a scan of years ends. The growth bounds the timeouts if it is
                    // not.
                    plannedEnd += Math.min(fallbackEntryCount, endIndex - plannedEnd);
                    fallbackEntryCount *= FALLBACK_GROWTH_FACTOR;
                    scan.scanEntries(searchedEnd, plannedEnd);
                    searchedEnd = plannedEnd;
                } else {
                    plannedEnd =
                            steps.isEmpty() ? endIndex : steps.getLast().range().endIndex();
                    searchedEnd = runSteps(steps, searchedEnd, reader);
                }
            }
            scan.scanEntries(searchedEnd, endIndex);
            planner.reportOmissions(reader::readEntry);
        }
    }

    /** Searches from {@code firstIndex} to the end of the last step that has spans, and returns that end. */
    private long runSteps(List<Step> steps, long firstIndex, SpanReader reader)
            throws IOException, VerificationException, InterruptedException {
        long searchedEnd = firstIndex;
        NavigableMap<Long, RunPlan> plansByIndex = new TreeMap<>();
        List<Span> spans = new ArrayList<>();
        SpanReader.Sink sink = (span, entries, pruned) -> {
            RunPlan plan =
                    plansByIndex.headMap(span.firstIndex(), true).lastEntry().getValue();
            search.addPage(entries.stream().filter(plan::selectsEntry).toList());
            if (pruned != null) {
                long index = span.firstIndex() + entries.size();
                search.addUnsearched(index, span.endIndex() - index, String.valueOf(pruned.getMessage()));
            }
        };
        for (Step step : steps) {
            if (step.spans() == null) {
                continue;
            }
            if (searchedEnd < step.range().firstIndex()) {
                reader.readSpans(spans, sink);
                spans.clear();
                scan.scanEntries(searchedEnd, step.range().firstIndex());
            }
            plansByIndex.put(step.range().firstIndex(), step.plan());
            spans.addAll(step.spans());
            searchedEnd = step.range().endIndex();
            planner.completeRun(step.plan(), step.range().firstIndex(), searchedEnd);
        }
        reader.readSpans(spans, sink);
        return searchedEnd;
    }

    /** Returns null if the index is unusable. */
    private @Nullable List<Step> tryPlanSteps(long firstIndex, long endIndex) throws InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            try (VerifiedIndex index = new VerifiedIndex(shard)) {
                return planSteps(index, firstIndex, endIndex);
            } catch (IOException | VerificationException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT || !(e instanceof RefusedException)) {
                    LOG.warn(
                            "Scanning shard {} from index {}, while the index of member {} is unusable: {}",
                            shard.getShard(),
                            firstIndex,
                            shard.getSelector().getHome(),
                            e.getMessage());
                    return null;
                }
            }
        }
    }

    private List<Step> planSteps(VerifiedIndex index, long firstIndex, long endIndex)
            throws IOException, VerificationException, InterruptedException {
        List<RunHeader> runs = index.listRuns(firstIndex, endIndex);
        List<Step> steps = new ArrayList<>();
        List<PostingQuery> queries = new ArrayList<>();
        for (RunHeader run : runs) {
            Span range = new Span(
                    Math.max(firstIndex, run.id().firstIndex()),
                    Math.min(endIndex, run.id().getEndIndex()));
            RunPlan plan = planner.planRun(run, range.firstIndex(), range.endIndex());
            steps.add(new Step(range, plan, null));
            // The entries of a kind mostly lie in bundles, so only a share of over a half surely fills most slices.
            if (plan.entryCount() <= run.id().getEntryCount() / 2) {
                Stream.concat(plan.keyPrefixes().stream(), plan.kinds().stream().map(EntryGroup.Kind::computePrefix))
                        .distinct()
                        .forEach(prefix -> queries.add(createQuery(run.id(), range, prefix)));
            }
        }
        Map<PostingQuery, long[]> postings = index.findPostings(runs, queries, endIndex);
        for (int position = 0; position < runs.size(); position++) {
            Step step = steps.get(position);
            steps.set(
                    position,
                    new Step(
                            step.range(),
                            step.plan(),
                            listSpans(runs.get(position).id(), step, postings)));
        }
        return steps;
    }

    /** Returns disjoint spans in order, or null if {@code postings} lacks an answer or a scan is faster. */
    private static @Nullable List<Span> listSpans(RunId run, Step step, Map<PostingQuery, long[]> postings) {
        Span range = step.range();
        NavigableMap<Long, Long> endsByIndex = new TreeMap<>();
        for (boolean isKind : List.of(false, true)) {
            for (long prefix : isKind
                    ? step.plan().kinds().stream()
                            .map(EntryGroup.Kind::computePrefix)
                            .toList()
                    : step.plan().keyPrefixes()) {
                long[] indexes = postings.get(createQuery(run, range, prefix));
                if (indexes == null) {
                    return null;
                }
                LongStream.of(indexes)
                        .forEach(index -> endsByIndex.merge(
                                Math.max(index, range.firstIndex()),
                                isKind
                                        ? Math.min(range.endIndex(), findSliceStart(index) + Postings.SLICE_ENTRY_COUNT)
                                        : index + 1,
                                Math::max));
            }
        }
        List<Span> spans = new ArrayList<>();
        long costEntryCount = 0;
        long coveredEnd = range.firstIndex();
        for (Map.Entry<Long, Long> entry : endsByIndex.entrySet()) {
            if (entry.getValue() > coveredEnd) {
                spans.add(new Span(Math.max(entry.getKey(), coveredEnd), entry.getValue()));
                costEntryCount += SPAN_COST_ENTRY_COUNT
                        + entry.getValue()
                        - spans.getLast().firstIndex();
                coveredEnd = entry.getValue();
            }
        }
        return costEntryCount > range.endIndex() - range.firstIndex() ? null : spans;
    }

    /** The posting of a kind can lie before {@code range}, at the start of its first slice. */
    private static PostingQuery createQuery(RunId run, Span range, long prefix) {
        return new PostingQuery(run, prefix, (int) (findSliceStart(range.firstIndex()) - run.firstIndex()));
    }

    private static long findSliceStart(long index) {
        return index - index % Postings.SLICE_ENTRY_COUNT;
    }
}
