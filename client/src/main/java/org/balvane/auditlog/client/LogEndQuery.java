package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.Objects;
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
        Request request = new Request.GetCheckpoint(new Freshness(0, true));
        AgreementQuery.Question<Integer> question = new AgreementQuery.Question<>(
                "the end of the log",
                connection ->
                        connection.call(request, Response.Head.class).thenCompose(head -> verifyEpoch(shard, head)));
        AgreementQuery.awaitAnswer(shard, question);
        return Objects.requireNonNull(shard.getVerified().getNewestCheckpoint(shard.getShard()));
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
