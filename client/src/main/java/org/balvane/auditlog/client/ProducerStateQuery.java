package org.balvane.auditlog.client;

import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/**
 * Finds the end of a producer's sequence. One node's answer is not enough even with an inclusion proof: from a stale
 * state, a new entry that repeats the bytes of an old one would get the old one's receipt and be lost. So f+1 nodes,
 * at least one of them honest, must confirm freshness and report the same state.
 */
final class ProducerStateQuery {
    private static final SecureRandom RANDOM = new SecureRandom();

    private ProducerStateQuery() {}

    static long generateNonce() {
        return RANDOM.nextLong();
    }

    /** Finds the state from which this process signs, which holds {@code nonce} if the shard allows one. See {@link AgreementQuery#start}. */
    static CompletableFuture<ProducerState> fetchSessionStart(
            ShardContext shard,
            ProducerId producer,
            long nonce,
            Consumer<Throwable> onProblem,
            BooleanSupplier isStillNeeded) {
        return start(shard, producer, new Request.GetSessionStart(producer, nonce), onProblem, isStillNeeded);
    }

    static String describeMissingNonce(int shard) {
        return "shard " + shard + " takes no plaintext until it has ledger version 3, because equal entries of two"
                + " processes could become one; seal the entries, or activate a newer version";
    }

    static CompletableFuture<ProducerState> fetchEnd(ShardContext shard, ProducerId producer) {
        return start(shard, producer, new Request.GetProducerState(producer), _ -> {}, () -> false);
    }

    static CompletableFuture<Boolean> fetchCredentialEnded(ShardContext shard, ProducerId producer) {
        AgreementQuery.Question<Boolean> question = new AgreementQuery.Question<>(
                "the state of " + producer.getClientId(),
                connection -> connection
                        .call(new Request.GetClientState(producer), Response.ClientState.class)
                        .thenApply(Response.ClientState::hasEnded));
        return AgreementQuery.start(shard, question, _ -> {}, () -> false);
    }

    /** No producer is ever removed, so one that is added between two pages can only repeat another. */
    static CompletableFuture<List<ProducerId>> fetchReservedProducers(ShardContext shard, int member, int skipCount) {
        AgreementQuery.Question<List<ProducerId>> question = new AgreementQuery.Question<>(
                "the producers of member " + member,
                connection -> connection
                        .call(
                                new Request.ListProducers(member, ProducerStream.FIRST_GATEWAY_STREAM, skipCount),
                                Response.ProducerList.class)
                        .thenApply(Response.ProducerList::producers));
        return AgreementQuery.start(shard, question, _ -> {}, () -> false)
                .thenCompose(page -> page.size() < Response.ProducerList.MAX_COUNT
                        ? CompletableFuture.completedFuture(page)
                        : fetchReservedProducers(shard, member, skipCount + page.size())
                                .thenApply(rest -> Stream.concat(page.stream(), rest.stream())
                                        .distinct()
                                        .toList()));
    }

    private static CompletableFuture<ProducerState> start(
            ShardContext shard,
            ProducerId producer,
            Request request,
            Consumer<Throwable> onProblem,
            BooleanSupplier isStillNeeded) {
        AgreementQuery.Question<ProducerState> question = new AgreementQuery.Question<>(
                "the state of producer " + producer,
                connection ->
                        connection.call(request, Response.ProducerEnd.class).thenApply(Response.ProducerEnd::state));
        return AgreementQuery.start(shard, question, onProblem, isStillNeeded);
    }
}
