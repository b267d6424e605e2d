package org.balvane.auditlog.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

    /** While no node answers, the shard is probably unavailable, and more handshakes would only delay its start. */
    private static final int SLOW_WIDENING_COUNT = 2;

    private final ShardContext shard;
    private final ProducerId producer;
    private final int requiredCount;
    private final Iterator<Integer> candidates;
    private final CompletableFuture<ProducerState> result = new CompletableFuture<>();
    private final Map<Integer, NodeConnection> connections = new HashMap<>();
    private final Map<Integer, ProducerState> answers = new HashMap<>();
    private final Consumer<Throwable> onProblem;
    private final BooleanSupplier isStillNeeded;
    private @Nullable Throwable lastProblem;

    private ProducerStateQuery(
            ShardContext shard, ProducerId producer, Consumer<Throwable> onProblem, BooleanSupplier isStillNeeded) {
        this.isStillNeeded = isStillNeeded;
        this.shard = shard;
        this.producer = producer;
        this.onProblem = onProblem;
        this.requiredCount = shard.getFaultLimit() + 1;
        this.candidates = shard.getSelector().listCandidates().iterator();
    }

    /**
     * Starts a query that fails with {@link UnavailableException} after the timeout, but keeps its connections and
     * answers for as long as {@code isStillNeeded} holds. Cancelling the result stops it.
     */
    static CompletableFuture<ProducerState> start(
            ShardContext shard, ProducerId producer, Consumer<Throwable> onProblem, BooleanSupplier isStillNeeded) {
        ProducerStateQuery query = new ProducerStateQuery(shard, producer, onProblem, isStillNeeded);
        shard.getLoop().execute(query::run);
        return query.result;
    }

    private void run() {
        shard.handle(result, _ -> closeConnections(), _ -> closeConnections());
        shard.schedule(shard.getTimeoutMillis(), this::expire);
        widenPeriodically(requiredCount);
    }

    private void expire() {
        if (!result.isDone() && isStillNeeded.getAsBoolean()) {
            shard.schedule(WIDENING_INTERVAL_MILLIS, this::expire);
            return;
        }
        result.completeExceptionally(new UnavailableException("shard " + shard.getShard()
                + " is unavailable: fewer than " + requiredCount
                + " nodes confirmed the state of producer " + producer + " within " + shard.getTimeoutMillis()
                + " ms" + (lastProblem == null ? "" : " (" + lastProblem.getMessage() + ")")));
    }

    private void widenPeriodically(int count) {
        if (!result.isDone() && candidates.hasNext()) {
            for (int i = 0; i < count; i++) {
                addCandidate();
            }
            shard.schedule(
                    WIDENING_INTERVAL_MILLIS,
                    () -> widenPeriodically(SLOW_WIDENING_COUNT
                            + (answers.isEmpty() ? 0 : Math.max(0, requiredCount - answers.size()))));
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
        if (!answers.isEmpty() || !(error instanceof RefusedException)) {
            addCandidate();
        }
        shard.schedule(
                error instanceof RefusedException ? RETRY_DELAY_MILLIS : 4 * RETRY_DELAY_MILLIS, () -> askNode(member));
    }

    private void closeConnections() {
        connections.values().forEach(NodeConnection::close);
    }
}
