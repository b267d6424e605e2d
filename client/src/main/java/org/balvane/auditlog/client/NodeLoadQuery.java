package org.balvane.auditlog.client;

import java.util.function.Consumer;
import org.balvane.auditlog.transport.api.Request;
import org.balvane.auditlog.transport.api.Response.NodeLoad;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a late producer's node for the two causes that look like an overload of the shard, but are no reason for an {@link AdmissionLimit}. A
 * cold shard drains its backlog after some seconds, and a node with a slow uplink can be replaced (journal/starved-members.md). Only {@link
 * #isWarmingUp} may run outside the shard's event loop.
 */
final class NodeLoadQuery {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLoadQuery.class);

    /** Entries that are saved sooner cause no query. It leaves time for the answer before a limit can begin. */
    private static final long SLOW_RECEIPT_MILLIS = 600;

    private static final long POLL_INTERVAL_MILLIS = 250;

    private final ShardContext shard;
    private final Consumer<NodeConnection> onSlowUplink;
    private @Nullable NodeConnection queriedConnection;

    /** {@code Long.MAX_VALUE} until the node has answered the last query. */
    private long nextQueryMillis;

    private volatile long warmMillis = Long.MIN_VALUE;

    NodeLoadQuery(ShardContext shard, Consumer<NodeConnection> onSlowUplink) {
        this.shard = shard;
        this.onSlowUplink = onSlowUplink;
    }

    /** Asks the node of {@code active} if {@code waitMillis}, the expected wait of the next entry, is long. */
    void queryNode(@Nullable NodeConnection active, long waitMillis) {
        if (active == null || waitMillis < SLOW_RECEIPT_MILLIS) {
            return;
        }
        if (!active.equals(queriedConnection)) {
            queriedConnection = active;
            nextQueryMillis = Long.MAX_VALUE;
            // A cold node is slow to answer.
            setWarmupMillis(NodeLoad.MAX_WARMUP_MILLIS);
            // A node that does not know the request may count it as malformed, and close the connection.
            LOG.debug("asking member {} in shard {} for its load", active.getMember(), shard.getShard());
            shard.handle(
                    shard.callOnce(active.getMember(), new Request.GetLoad(), NodeLoad.class),
                    load -> {
                        setWarmupMillis(load.warmupMillis());
                        handleLoad(active, load);
                    },
                    _ -> setWarmupMillis(0));
        } else if (Futures.getTimeMillis() >= nextQueryMillis) {
            nextQueryMillis = Long.MAX_VALUE;
            shard.handle(active.call(new Request.GetLoad(), NodeLoad.class), load -> handleLoad(active, load), _ -> {});
        }
    }

    boolean isWarmingUp() {
        return Futures.getTimeMillis() < warmMillis;
    }

    private void handleLoad(NodeConnection node, NodeLoad load) {
        if (node.equals(queriedConnection)) {
            nextQueryMillis = Futures.getTimeMillis() + POLL_INTERVAL_MILLIS;
        }
        if (load.hasSlowUplink()) {
            onSlowUplink.accept(node);
        }
    }

    private void setWarmupMillis(long remainingMillis) {
        warmMillis = Futures.getTimeMillis() + remainingMillis;
    }
}
