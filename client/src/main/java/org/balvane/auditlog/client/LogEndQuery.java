package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Freshness;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/**
 * Finds a checkpoint that covers every receipt issued so far. A lying node can present an old checkpoint as its newest,
 * so this takes the newest of f+1 nodes that each confirm freshness.
 */
final class LogEndQuery {
    private LogEndQuery() {}

    static CertifiedCheckpoint fetchCheckpoint(ShardContext shard)
            throws IOException, VerificationException, InterruptedException {
        AgreementQuery.awaitAnswer(
                shard,
                new AgreementQuery.Question<>(
                        "the end of the log", connection -> fetchCurrentEpoch(shard, connection)));
        CertifiedCheckpoint newest = shard.getVerified().getNewestCheckpoint(shard.getShard());
        // A disaster recovery may have become known since the answers.
        return newest == null ? fetchCheckpoint(shard) : newest;
    }

    /** Returns once a node has supplied the configuration of {@code epoch}, or f+1 have confirmed the shard's current one. */
    static void fetchEpoch(ShardContext shard, int epoch)
            throws IOException, VerificationException, InterruptedException {
        VerifiedState verified = shard.getVerified();
        CompletableFuture<Integer> supplied = new CompletableFuture<>();
        AgreementQuery.Question<Integer> question = new AgreementQuery.Question<>(
                "the current epoch",
                connection -> connection
                        .call(
                                new Request.WatchConfigurations(
                                        verified.getConfigurations().getEpoch()),
                                Response.Accepted.class)
                        .thenCompose(_ -> {
                            if (verified.getConfigurations().getEpoch() >= epoch) {
                                supplied.complete(epoch);
                            }
                            return fetchCurrentEpoch(shard, connection);
                        }));
        CompletableFuture<Integer> query = AgreementQuery.start(shard, question, _ -> {}, () -> false);
        shard.handle(supplied, query::complete, _ -> {});
        Futures.await(query, 2 * shard.getTimeoutMillis());
    }

    private static CompletableFuture<Integer> fetchCurrentEpoch(ShardContext shard, NodeConnection connection) {
        return connection
                .call(new Request.GetCheckpoint(new Freshness(0, true)), Response.Head.class)
                .thenCompose(head -> verifyEpoch(shard, head));
    }

    /** Verifies {@code head}, which makes it the client's newest unless it has a later one, and returns its epoch. */
    private static CompletableFuture<Integer> verifyEpoch(ShardContext shard, Response.Head head) {
        try {
            return CompletableFuture.completedFuture(shard.getVerified()
                    .verifyCurrent(head.certified(), shard.getShard())
                    .checkpoint()
                    .epoch());
        } catch (VerificationException | UnavailableException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
