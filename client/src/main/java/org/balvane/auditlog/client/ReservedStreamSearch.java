package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/**
 * The search of {@link KeyLookup#findReservedStreamMatch}.
 *
 * @param asksOnlyHome whether only the node of the client's member may learn the keys; otherwise f+1 nodes must agree
 */
record ReservedStreamSearch(
        ShardContext shard, long treeSize, int member, List<ProducerId> excludedProducers, boolean asksOnlyHome) {
    OptionalLong findFirstIndex(List<Bytes> storedKeys)
            throws IOException, VerificationException, InterruptedException {
        long endIndex = treeSize;
        for (Bytes key : storedKeys) {
            for (long index = 0; index < endIndex; ) {
                Response.KeyMatches matches = fetchMatches(new Request.FindProducerKey(
                        endIndex, index, key, member, ProducerStream.FIRST_GATEWAY_STREAM, excludedProducers));
                if (matches.nextIndex() <= index) {
                    throw new VerificationException(
                            "the search from index " + index + " continues at " + matches.nextIndex());
                }
                endIndex = matches.indexes().stream().reduce(endIndex, Math::min);
                index = matches.nextIndex();
            }
        }
        return endIndex < treeSize ? OptionalLong.of(endIndex) : OptionalLong.empty();
    }

    private Response.KeyMatches fetchMatches(Request.FindProducerKey request)
            throws IOException, VerificationException, InterruptedException {
        String subject = "the index from entry " + request.firstIndex();
        Optional<Response.KeyMatches> matches;
        if (asksOnlyHome) {
            try (QuerySession session =
                    new QuerySession(shard, shard.getSelector().getHome())) {
                matches = session.run(connection -> session.await(askNode(connection, request)));
            }
        } else {
            matches = AgreementQuery.awaitAnswer(
                    shard, new AgreementQuery.Question<>(subject, connection -> askNode(connection, request)));
        }
        return matches.orElseThrow(
                () -> new PrunedException("the asked nodes of shard " + shard.getShard() + " lack " + subject));
    }

    /** The result is empty if the node lacks that part of the index. */
    private static CompletableFuture<Optional<Response.KeyMatches>> askNode(
            NodeConnection connection, Request request) {
        return connection
                .call(request, Response.KeyMatches.class)
                .thenApply(Optional::of)
                .exceptionallyCompose(
                        error -> Futures.unwrap(error) instanceof RefusedException refusal && refusal.isHistoryMissing()
                                ? CompletableFuture.completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(error));
    }
}
