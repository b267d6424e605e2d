package org.balvane.auditlog.client;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/**
 * Watches the home node before a producer leaves a working node for it. A restarted node that has just reached its shard still runs
 * uncompiled code, and often falls behind again (journal/restarts-under-load.md). Confined to the shard's event loop.
 */
final class HomeProbation {
    /** With {@link LagDetector#MAX_LAG_MILLIS} before each, the samples take three seconds. */
    private static final int SAMPLE_COUNT = 10;

    private final ShardContext shard;
    private final NodeConnection connection;
    private final CompletableFuture<NodeConnection> result = new CompletableFuture<>();
    private int passedSampleCount;

    private HomeProbation(ShardContext shard, NodeConnection connection) {
        this.shard = shard;
        this.connection = connection;
    }

    /**
     * Yields {@code connection} if its node takes appends and keeps up with this client's checkpoints in every sample. Otherwise closes
     * the connection, has the selector avoid the node, and fails.
     */
    static CompletableFuture<NodeConnection> start(ShardContext shard, NodeConnection connection) {
        HomeProbation probation = new HomeProbation(shard, connection);
        shard.runNowOrOnLoop(probation::scheduleSample);
        return probation.result;
    }

    private void scheduleSample() {
        long knownHeight = shard.getNewestHeight();
        shard.schedule(
                LagDetector.MAX_LAG_MILLIS,
                () -> shard.handle(
                        connection.call(new Request.GetStatus(), NodeStatus.class),
                        status -> handleStatus(status, knownHeight),
                        this::failProbation));
    }

    private void handleStatus(NodeStatus status, long knownHeight) {
        if (!status.available() || status.getCheckpointHeight() < knownHeight) {
            failProbation(new IOException(
                    "member " + connection.getMember() + " is unavailable or below height " + knownHeight));
        } else if (++passedSampleCount < SAMPLE_COUNT) {
            scheduleSample();
        } else {
            result.complete(connection);
        }
    }

    private void failProbation(Throwable problem) {
        connection.close();
        shard.getSelector().recordFailure(connection.getMember(), NodeSelector.Failure.classify(problem));
        result.completeExceptionally(problem);
    }
}
