package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.balvane.auditlog.client.lookup.PageSource;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** An index has no proof, so one node's matches count once f+1 nodes, at least one honest, know no other. */
record IndexCheck(Set<Long> indexes, long nextIndex, Set<Long> disputedIndexes) {
    private enum Answer {
        COMPLETE,
        INCOMPLETE,
        UNKNOWN
    }

    /**
     * Returns false if f+1 nodes lack that part of the index or, with {@code awaitsHolders}, if fewer than f+1 that have it
     * answer within the timeout. Each node learns the keys of {@code request}. A pruned node also reports keys with the same
     * checksum, so an index that only other nodes report is an omission only if its entry in {@code pages} satisfies
     * {@code isMatch}.
     */
    static boolean confirmMatches(
            ShardContext shard,
            Request.FindKey request,
            Response.KeyMatches matches,
            PageSource pages,
            Predicate<LogEntry> isMatch,
            boolean awaitsHolders)
            throws IOException, VerificationException, InterruptedException {
        Set<Long> knownIndexes = new HashSet<>(matches.indexes());
        long nextIndex = Math.min(matches.nextIndex(), request.treeSize());
        String subject = "the matches from index " + request.firstIndex() + " to " + nextIndex;
        while (true) {
            IndexCheck check = new IndexCheck(Set.copyOf(knownIndexes), nextIndex, ConcurrentHashMap.newKeySet());
            Answer answer = check.awaitAgreement(shard, request, subject, awaitsHolders);
            if (answer != Answer.INCOMPLETE) {
                return answer == Answer.COMPLETE;
            }
            NavigableSet<Long> pending = new TreeSet<>(check.disputedIndexes());
            knownIndexes.addAll(pending);
            while (!pending.isEmpty()) {
                for (LogEntry entry : pages.readFirstPage(pending)) {
                    if (pending.remove(entry.getIndex()) && isMatch.test(entry)) {
                        throw new VerificationException(subject + " omit entries that other nodes report");
                    }
                }
            }
        }
    }

    private Answer awaitAgreement(ShardContext shard, Request.FindKey request, String subject, boolean awaitsHolders)
            throws IOException, VerificationException, InterruptedException {
        AgreementQuery.Question<Answer> question = new AgreementQuery.Question<>(
                subject,
                connection -> askNode(connection, request)
                        .thenCompose(answer -> awaitsHolders && answer == Answer.UNKNOWN
                                ? CompletableFuture.failedFuture(new IOException("the node lacks the index"))
                                : CompletableFuture.completedFuture(answer)));
        try {
            return AgreementQuery.awaitAnswer(shard, question);
        } catch (UnavailableException e) {
            if (awaitsHolders) {
                return Answer.UNKNOWN;
            }
            throw e;
        }
    }

    private CompletableFuture<Answer> askNode(NodeConnection connection, Request.FindKey request) {
        return connection
                .call(request, Response.KeyMatches.class)
                .thenCompose(other -> {
                    List<Long> extraIndexes = other.indexes().stream()
                            .filter(index ->
                                    index >= request.firstIndex() && index < nextIndex && !indexes.contains(index))
                            .toList();
                    if (!extraIndexes.isEmpty()) {
                        disputedIndexes.addAll(extraIndexes);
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
