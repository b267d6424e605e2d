package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.Optional;
import org.balvane.auditlog.client.lookup.RangeStart;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;

/** Finds the position of a time in the tree of {@code head}, from verified headers. */
record TimeSearch(ShardContext shard, CertifiedCheckpoint head) {
    /** Returns the start of the log if no node has the headers around {@code sinceMillis}. */
    RangeStart findRangeStart(long sinceMillis) throws IOException, VerificationException, InterruptedException {
        try (QuerySession session = new QuerySession(shard, null)) {
            return RangeStart.find(
                    timeMillis -> session.run(connection -> fetchLastHeaderBefore(session, connection, timeMillis))
                            .orElse(null),
                    sinceMillis);
        } catch (PrunedException _) {
            return RangeStart.LOG_START;
        }
    }

    Optional<BlockHeader> fetchLastHeaderBefore(QuerySession session, NodeConnection connection, long timeMillis)
            throws IOException, VerificationException, InterruptedException {
        Request request = new Request.FindTime(head.checkpoint().treeSize(), timeMillis);
        PageVerifier verifier = shard.createPageVerifier();
        CertifiedRange range = session.await(connection.call(request, Response.TimeBoundary.class))
                .headers();
        Optional<BlockHeader> header = verifier.verifyTimeBoundary(range, timeMillis, head.checkpoint());
        if (header.isPresent()) {
            new RetiredKeyCheck(shard, session, connection)
                    .confirmHeaders(
                            range,
                            RetiredKeyCheck.createQuestion(
                                    "the last header before log time " + timeMillis,
                                    request,
                                    Response.TimeBoundary.class,
                                    other -> verifier.verifyTimeBoundary(other.headers(), timeMillis, head.checkpoint())
                                            .equals(header)));
        }
        return header;
    }
}
