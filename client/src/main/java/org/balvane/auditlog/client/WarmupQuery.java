package org.balvane.auditlog.client;

import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a producer's node has just started. A cold shard looks overloaded for some seconds, but then drains its backlog, so it is
 * no reason for an {@link AdmissionLimit}. Only {@link #isWarmingUp} may run outside the shard's event loop.
 */
final class WarmupQuery {
    /** Entries that are saved sooner cause no query. It leaves time for the answer before a limit can begin. */
    private static final long SLOW_RECEIPT_MILLIS = 600;

    private final ShardContext shard;
    private @Nullable NodeConnection queriedConnection;
    private volatile long warmMillis = Long.MIN_VALUE;

    WarmupQuery(ShardContext shard) {
        this.shard = shard;
    }

    /** Asks the node of {@code active} once, if {@code waitMillis}, the expected wait of the next entry, is long. */
    void queryNode(@Nullable NodeConnection active, long waitMillis) {
        if (active == null || waitMillis < SLOW_RECEIPT_MILLIS || active.equals(queriedConnection)) {
            return;
        }
        queriedConnection = active;
        // A cold node is slow to answer.
        setRemainingMillis(Response.Warmup.MAX_MILLIS);
        // A node that does not know the request may close the connection.
        shard.handle(
                shard.callOnce(active.getMember(), new Request.GetWarmup(), Response.Warmup.class),
                warmup -> setRemainingMillis(warmup.remainingMillis()),
                _ -> setRemainingMillis(0));
    }

    boolean isWarmingUp() {
        return Futures.getTimeMillis() < warmMillis;
    }

    private void setRemainingMillis(long remainingMillis) {
        warmMillis = Futures.getTimeMillis() + remainingMillis;
    }
}
