package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** An index has no proof, so one node's matches count once f+1 nodes, at least one honest, know no other. */
record IndexCheck(Set<Long> indexes, long nextIndex) {
    private enum Answer {
        COMPLETE,
        INCOMPLETE,
        UNKNOWN
    }

    /**
     * Returns false if f+1 nodes lack that part of the index or, with {@code awaitsHolders}, if fewer than f+1 that have it
     * answer within the timeout. Each node learns the keys of {@code request}.
     */
    static boolean confirmMatches(
            ShardContext shard, Request.FindKey request, Response.KeyMatches matches, boolean awaitsHolders)
            throws IOException, VerificationException, InterruptedException {
        IndexCheck check =
                new IndexCheck(Set.copyOf(matches.indexes()), Math.min(matches.nextIndex(), request.treeSize()));
        String subject = "the matches from index " + request.firstIndex() + " to " + check.nextIndex();
        AgreementQuery.Question<Answer> question = new AgreementQuery.Question<>(
                subject,
                connection -> check.askNode(connection, request)
                        .thenCompose(answer -> awaitsHolders && answer == Answer.UNKNOWN
                                ? CompletableFuture.failedFuture(new IOException("the node lacks the index"))
                                : CompletableFuture.completedFuture(answer)));
        Answer answer;
        try {
            answer = AgreementQuery.awaitAnswer(shard, question);
        } catch (UnavailableException e) {
            if (awaitsHolders) {
                return false;
            }
            throw e;
        }
        if (answer == Answer.INCOMPLETE) {
            throw new VerificationException(subject + " omit entries that other nodes report");
        }
        return answer == Answer.COMPLETE;
    }

    private CompletableFuture<Answer> askNode(NodeConnection connection, Request.FindKey request) {
        return connection
                .call(request, Response.KeyMatches.class)
                .thenCompose(other -> {
                    if (other.indexes().stream().anyMatch(index -> index < nextIndex && !indexes.contains(index))) {
                        return CompletableFuture.completedFuture(Answer.INCOMPLETE);
                    }
                    if (other.nextIndex() >= nextIndex) {
                        return CompletableFuture.completedFuture(Answer.COMPLETE);
                    }
                    return other.nextIndex() <= request.firstIndex()
                            ? CompletableFuture.completedFuture(Answer.UNKNOWN)
                            : askNode(
                                    connection,
                                    new Request.FindKey(
                                            request.treeSize(),
                                            other.nextIndex(),
                                            request.keys(),
                                            request.sinceMillis(),
                                            request.untilMillis()));
                })
                .exceptionallyCompose(error -> (error instanceof CompletionException ? error.getCause() : error)
                                        instanceof RefusedException refusal
                                && refusal.isHistoryMissing()
                        ? CompletableFuture.completedFuture(Answer.UNKNOWN)
                        : CompletableFuture.failedFuture(error));
    }
}
