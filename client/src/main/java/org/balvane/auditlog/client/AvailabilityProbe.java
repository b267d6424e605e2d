package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/** Asks a node whether it takes appends, which costs it less than a window of bundles to refuse. Confined to the shard's event loop. */
final class AvailabilityProbe {
    /** Below the timeout of a call, so that a silent node costs no more time than a stalling one. */
    private static final long ANSWER_TIMEOUT_MILLIS = 2_000;

    private static final long POLL_INTERVAL_MILLIS = 100;

    private final ShardContext shard;
    private final NodeConnection connection;
    private final CompletableFuture<NodeConnection> result = new CompletableFuture<>();
    private boolean isBehind;

    private AvailabilityProbe(ShardContext shard, NodeConnection connection) {
        this.shard = shard;
        this.connection = connection;
    }

    /**
     * Yields {@code connection} if its node says that it takes appends. Otherwise closes the connection, has the selector
     * avoid the node, and fails. A refusal is final, because the node may be on the minority side of a split. A node
     * that has just resumed does not know yet that it is behind, so it is asked until it has reached this client's newest checkpoint.
     */
    static CompletableFuture<NodeConnection> start(ShardContext shard, NodeConnection connection) {
        AvailabilityProbe probe = new AvailabilityProbe(shard, connection);
        shard.runNowOrOnLoop(probe::requestStatus);
        shard.schedule(
                ANSWER_TIMEOUT_MILLIS,
                () -> probe.fail(
                        probe.isBehind ? NodeSelector.Failure.UNREACHABLE : NodeSelector.Failure.STALLED,
                        new IOException("member " + connection.getMember()
                                + (probe.isBehind ? " is behind its shard" : " did not report its status"))));
        return probe.result;
    }

    private void requestStatus() {
        long knownHeight = shard.getNewestHeight();
        shard.handle(
                connection.call(new Request.GetStatus(), NodeStatus.class),
                status -> handleStatus(status, knownHeight),
                error -> fail(NodeSelector.Failure.classify(error), error));
    }

    private void handleStatus(NodeStatus status, long knownHeight) {
        isBehind = status.available() && status.getCheckpointHeight() < knownHeight;
        if (isBehind) {
            shard.schedule(POLL_INTERVAL_MILLIS, this::requestStatus);
        } else if (status.available()) {
            result.complete(connection);
        } else {
            fail(
                    NodeSelector.Failure.UNREACHABLE,
                    new IOException("member " + connection.getMember()
                            + " is catching up, or hears fewer than a quorum of its shard"));
        }
    }

    private void fail(NodeSelector.Failure failure, Throwable problem) {
        if (!result.isDone()) {
            connection.close();
            shard.getSelector().recordFailure(connection.getMember(), failure);
            result.completeExceptionally(problem);
        }
    }
}
