package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.PostingProof;
import org.balvane.auditlog.format.index.PostingQuery;
import org.balvane.auditlog.format.index.RunHeader;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.transport.api.IndexRequest;
import org.balvane.auditlog.transport.api.IndexResponse;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/**
 * The lookup index of the client's own node, which alone learns the keys. Its runs count once f+1 nodes, at least one honest, have
 * the same, and their postings have Merkle proofs. Blocking, and not thread-safe.
 */
final class VerifiedIndex implements AutoCloseable {
    private static final long TIMEOUT_MILLIS = NodeConnection.CALL_TIMEOUT_MILLIS;

    /** A node that is building its index has runs that the others have merged, and those are never confirmed. */
    private static final long PARTIAL_TIMEOUT_MILLIS = 2_000;

    /** Bounds the memory of one {@link #findPostings}. */
    private static final int MAX_POSTING_COUNT = 1 << 20;

    /** A retryable refusal makes an {@link AgreementQuery} ask that node again soon, and another too. */
    private static final Response.Refusal OTHER_RUNS =
            new Response.Refusal(RefusalReason.UNAVAILABLE, "it has other runs");

    private final ShardContext shard;
    private final CompletableFuture<NodeConnection> opening;

    VerifiedIndex(ShardContext shard) {
        this.shard = shard;
        opening = shard.connect(shard.getSelector().getHome());
    }

    /** Returns the confirmed ones of the node's first runs that overlap the indexes from {@code firstIndex} to before {@code endIndex}: disjoint, and in order. */
    List<RunHeader> listRuns(long firstIndex, long endIndex)
            throws IOException, VerificationException, InterruptedException {
        List<RunHeader> runs = call(new IndexRequest.ListRuns(firstIndex, endIndex), IndexResponse.Runs.class)
                .headers();
        for (int position = 0; position < runs.size(); position++) {
            RunId id = runs.get(position).id();
            if (id.getEndIndex() <= firstIndex
                    || id.firstIndex() >= endIndex
                    || (position > 0
                            && id.firstIndex() < runs.get(position - 1).id().getEndIndex())) {
                throw new VerificationException(
                        id + " is out of order, or outside the indexes from " + firstIndex + " to " + endIndex);
            }
        }
        return runs.isEmpty() ? runs : selectConfirmed(runs);
    }

    /**
     * Returns the indexes that each of {@code queries} finds in {@code runs}, in order and below {@code endIndex}. The result lacks the
     * queries whose postings exceed the limit on memory.
     */
    Map<PostingQuery, long[]> findPostings(List<RunHeader> runs, List<PostingQuery> queries, long endIndex)
            throws IOException, VerificationException, InterruptedException {
        Map<RunId, RunHeader> runsById = new HashMap<>();
        runs.forEach(run -> runsById.put(run.id(), run));
        Deque<Search> pending = new ArrayDeque<>();
        queries.forEach(query -> pending.add(
                new Search(query, Objects.requireNonNull(runsById.get(query.run())), LongStream.builder(), query)));
        Map<PostingQuery, long[]> results = new HashMap<>();
        for (int postingCount = 0; !pending.isEmpty(); ) {
            List<PostingQuery> batch = pending.stream()
                    .limit(IndexRequest.MAX_ITEM_COUNT)
                    .map(Search::next)
                    .toList();
            List<PostingProof> proofs = call(new IndexRequest.FindPostings(batch), IndexResponse.Proofs.class)
                    .proofs();
            if (proofs.isEmpty() || proofs.size() > batch.size()) {
                throw new VerificationException(
                        "the answer has " + proofs.size() + " proofs; expected 1 to " + batch.size());
            }
            for (PostingProof proof : proofs) {
                Search search = pending.remove();
                PostingProof.Answer answer = proof.verify(search.run(), search.next());
                long[] indexes = LongStream.of(answer.indexes())
                        .filter(index -> index < endIndex)
                        .toArray();
                LongStream.of(indexes).forEach(search.indexes());
                postingCount += indexes.length;
                PostingQuery next = answer.next();
                if (next == null || indexes.length < answer.indexes().length) {
                    results.put(search.query(), search.indexes().build().toArray());
                } else if (postingCount < MAX_POSTING_COUNT) {
                    pending.add(new Search(search.query(), search.run(), search.indexes(), next));
                }
            }
        }
        return results;
    }

    @Override
    public void close() {
        shard.handle(opening, NodeConnection::close, _ -> {});
    }

    /** Returns the runs that f+1 nodes have too, and throws if there is none. */
    private List<RunHeader> selectConfirmed(List<RunHeader> runs)
            throws IOException, VerificationException, InterruptedException {
        List<Hash> hashes = runs.stream().map(RunHeader::computeHash).toList();
        Request request = new Request.QueryIndex(
                new IndexRequest.GetHashes(runs.stream().map(RunHeader::id).toList()));
        Map<Integer, List<Hash>> answers = new ConcurrentHashMap<>();
        CompletableFuture<Boolean> agreement = AgreementQuery.start(
                shard,
                new AgreementQuery.Question<>(
                        "the lookup index",
                        connection -> connection
                                .call(request, IndexResponse.Hashes.class)
                                .thenCompose(answer -> {
                                    answers.put(connection.getMember(), answer.headerHashes());
                                    return answer.headerHashes().equals(hashes)
                                            ? CompletableFuture.completedFuture(true)
                                            : CompletableFuture.failedFuture(
                                                    new RefusedException(connection.getMember(), OTHER_RUNS));
                                })),
                _ -> {},
                () -> false);
        List<RunHeader> confirmed = List.of();
        try {
            for (long waitedMillis = 0;
                    confirmed.isEmpty() && waitedMillis < TIMEOUT_MILLIS;
                    waitedMillis += PARTIAL_TIMEOUT_MILLIS) {
                Futures.await(
                        agreement
                                .handle((_, _) -> true)
                                .completeOnTimeout(false, PARTIAL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS),
                        Long.MAX_VALUE);
                confirmed = IntStream.range(0, runs.size())
                        .filter(position ->
                                countMatches(answers, position, hashes.get(position)) > shard.getFaultLimit())
                        .mapToObj(runs::get)
                        .toList();
            }
        } finally {
            agreement.cancel(false);
        }
        if (confirmed.isEmpty()) {
            throw new UnavailableException("fewer than " + (shard.getFaultLimit() + 1) + " nodes confirm it");
        }
        return confirmed;
    }

    private long countMatches(Map<Integer, List<Hash>> answers, int position, Hash expected) {
        return answers.entrySet().stream()
                .filter(answer -> shard.getVoters().contains(answer.getKey())
                        && position < answer.getValue().size()
                        && answer.getValue().get(position).equals(expected))
                .count();
    }

    private <T extends IndexResponse> T call(IndexRequest request, Class<T> responseType)
            throws IOException, VerificationException, InterruptedException {
        return Futures.await(
                opening.thenCompose(connection -> connection.call(new Request.QueryIndex(request), responseType)),
                Math.min(TIMEOUT_MILLIS, shard.getTimeoutMillis()));
    }

    /** A query, its indexes so far, and the query for the rest. */
    private record Search(PostingQuery query, RunHeader run, LongStream.Builder indexes, PostingQuery next) {}
}
