package org.balvane.auditlog.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of a producer's sequence. One node's answer is not enough even with an inclusion proof: from a stale
 * state, a new entry that repeats the bytes of an old one would get the old one's receipt and be lost. So f+1 nodes,
 * at least one of them honest, must confirm freshness and report the same state. Confined to the shard's event loop.
 */
final class ProducerStateQuery {
    private static final long RETRY_DELAY_MILLIS = 250;
    private static final long WIDENING_INTERVAL_MILLIS = 1_000;

    private final ShardContext shard;
    private final ProducerId producer;
    private final int requiredCount;
    private final Iterator<Integer> candidates;
    private final CompletableFuture<ProducerState> result = new CompletableFuture<>();
    private final Map<Integer, NodeConnection> connections = new HashMap<>();
    private final Map<Integer, ProducerState> answers = new HashMap<>();
    private final Consumer<Throwable> onProblem;
    private @Nullable Throwable lastProblem;

    private ProducerStateQuery(ShardContext shard, ProducerId producer, Consumer<Throwable> onProblem) {
        this.shard = shard;
        this.producer = producer;
        this.onProblem = onProblem;
        this.requiredCount = shard.getFaultLimit() + 1;
        this.candidates = shard.getSelector().listCandidates().iterator();
    }

    /** Starts a query that fails with {@link UnavailableException}. Cancelling the result stops it. */
    static CompletableFuture<ProducerState> start(
            ShardContext shard, ProducerId producer, Consumer<Throwable> onProblem) {
        ProducerStateQuery query = new ProducerStateQuery(shard, producer, onProblem);
        shard.getLoop().execute(query::run);
        return query.result;
    }

    private void run() {
        shard.handle(result, _ -> closeConnections(), _ -> closeConnections());
        shard.schedule(
                shard.getTimeoutMillis(),
                () -> result.completeExceptionally(new UnavailableException("shard " + shard.getShard()
                        + " is unavailable: fewer than " + requiredCount
                        + " nodes confirmed the state of producer " + producer + " within " + shard.getTimeoutMillis()
                        + " ms" + (lastProblem == null ? "" : " (" + lastProblem.getMessage() + ")"))));
        widenPeriodically();
    }

    private void widenPeriodically() {
        if (!result.isDone() && candidates.hasNext()) {
            for (int i = 0; i < requiredCount; i++) {
                addCandidate();
            }
            shard.schedule(WIDENING_INTERVAL_MILLIS, this::widenPeriodically);
        }
    }

    private void addCandidate() {
        if (candidates.hasNext()) {
            askNode(candidates.next());
        }
    }

    private void askNode(int member) {
        if (result.isDone()) {
            return;
        }
        NodeConnection connection = connections.get(member);
        if (connection != null && connection.isOpen()) {
            shard.handle(
                    connection.call(new Request.GetProducerState(producer), Response.ProducerEnd.class),
                    end -> recordAnswer(member, end.state()),
                    error -> recordFailure(member, error));
            return;
        }
        shard.handle(
                shard.connect(member),
                opened -> {
                    connections.put(member, opened);
                    if (result.isDone()) {
                        opened.close();
                    }
                    askNode(member);
                },
                error -> recordFailure(member, error));
    }

    private void recordAnswer(int member, ProducerState state) {
        answers.put(member, state);
        int matchCount = Collections.frequency(answers.values(), state);
        if (matchCount >= requiredCount) {
            result.complete(state);
            return;
        }
        if (matchCount < answers.size()) {
            addCandidate();
        }
        // The state moves while entries of the stream's previous process are still being included.
        shard.schedule(RETRY_DELAY_MILLIS, () -> askNode(member));
    }

    private void recordFailure(int member, Throwable error) {
        if (result.isDone()) {
            return;
        }
        if (error instanceof RefusedException || !(lastProblem instanceof RefusedException)) {
            lastProblem = error;
            onProblem.accept(error);
        }
        addCandidate();
        shard.schedule(
                error instanceof RefusedException ? RETRY_DELAY_MILLIS : 4 * RETRY_DELAY_MILLIS, () -> askNode(member));
    }

    private void closeConnections() {
        connections.values().forEach(NodeConnection::close);
    }
}
