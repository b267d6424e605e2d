package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.UnavailableException;
import org.balvane.auditlog.client.lookup.Omission.Kind;
import org.balvane.auditlog.client.seal.KeyRing;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.GapNotice;

/** The one implementation of a lookup, for clusters and archives. An event can lie under any key, so it searches every shard. */
public final class Lookup {
    /** Each shard in progress holds two pages. Their entries are opened on all cores. */
    private static final int MAX_PARALLEL_SHARD_COUNT = 4;

    private interface ShardStep {
        void run(ShardSearch search) throws IOException, VerificationException, InterruptedException;
    }

    private Lookup() {}

    /** Passes the matches of {@code query} to {@code sink}, and opens every entry that an identity in {@code keys} opens. */
    public static LookupVerdict findMatches(SearchableLog log, LookupQuery query, KeyRing keys, Match.Sink sink)
            throws IOException, VerificationException, InterruptedException {
        int shardCount = log.getConfigurations().getNewest().shardCount();
        KeyMatcher matcher = new KeyMatcher(query);
        EntryClassifier classifier = new EntryClassifier(matcher, keys, shardCount);
        OmissionCounter omissions = new OmissionCounter(query.excludedSources());
        MatchCollector collector = new MatchCollector(matcher, omissions, sink);
        ReferencedEvents references = new ReferencedEvents(classifier.listIndexKeys());
        List<ShardSearch> searches = IntStream.range(0, shardCount)
                .mapToObj(shard -> new ShardSearch(
                        shard, shardCount, query, classifier, collector, omissions, references, log::getConfigurations))
                .filter(search ->
                        !query.trustsIndex() || !search.listStoredKeys().isEmpty())
                .toList();
        searchShards(log::searchShard, searches, omissions);
        searchShards(
                log::fetchMissingEvents,
                searches.stream()
                        .filter(search -> !search.listMissingEvents().isEmpty())
                        .toList(),
                omissions);
        searchLaterGaps(log, query, searches);
        // Only now is every epoch known, and with it every name.
        new MemberNames(log.getConfigurations()).checkKnown(query.members());
        collector.flushDeferred();
        references.reportMissing(omissions);
        omissions.resolveProvisional(!classifier.isSourceQueried());
        if (query.trustsIndex()) {
            omissions.addOmission(Omission.create(Kind.UNVERIFIED_INDEX, null, ""));
        }
        return new LookupVerdict(
                query,
                collector.getMatchCount(),
                collector.getEarlyMatchCount(),
                searches.stream().map(ShardSearch::getRange).toList(),
                omissions.listOmissions(),
                classifier.getDeclaredSources());
    }

    /** The matches are known by now, so a failure to read the later entries only makes the verdict incomplete. */
    private static void searchLaterGaps(SearchableLog log, LookupQuery query, List<ShardSearch> searches)
            throws InterruptedException {
        LookupQuery gapQuery = query.createLaterGapQuery();
        if (gapQuery == null) {
            return;
        }
        ShardSearch search =
                searches.get(Entry.computeShard(GapNotice.KEY, searches.size())).createGapSearch(gapQuery);
        try {
            log.searchShard(search);
        } catch (IOException | VerificationException e) {
            search.addUnsearched("the gap entries after the range cannot be read: " + e.getMessage());
        }
    }

    /** The first failure cancels the other shards. */
    private static void searchShards(ShardStep step, List<ShardSearch> searches, OmissionCounter omissions)
            throws IOException, VerificationException, InterruptedException {
        try (ExecutorService executor = Executors.newFixedThreadPool(
                MAX_PARALLEL_SHARD_COUNT, Thread.ofVirtual().factory())) {
            ExecutorCompletionService<ShardSearch> results = new ExecutorCompletionService<>(executor);
            try {
                searches.stream()
                        .sorted(Comparator.comparing(search -> !search.isKeyShard()))
                        .forEach(search -> {
                            var _ = results.submit(() -> searchShard(step, search, omissions));
                        });
                for (int count = 0; count < searches.size(); count++) {
                    results.take().get();
                }
            } catch (ExecutionException e) {
                switch (e.getCause()) {
                    case IOException cause -> throw cause;
                    case VerificationException cause -> throw cause;
                    case RuntimeException cause -> throw cause;
                    case null, default -> throw new IllegalStateException("the search of a shard failed", e);
                }
            } finally {
                executor.shutdownNow();
            }
        }
    }

    private static ShardSearch searchShard(ShardStep step, ShardSearch search, OmissionCounter omissions)
            throws IOException, VerificationException, InterruptedException {
        try {
            step.run(search);
        } catch (UnavailableException e) {
            if (search.isKeyShard()) {
                throw e;
            }
            omissions.addOmission(Omission.create(Kind.UNAVAILABLE, search.getShard(), String.valueOf(e.getMessage())));
        }
        search.finishRange();
        return search;
    }
}
