package org.balvane.auditlog.client;

import org.balvane.auditlog.transport.api.NodeStatus;
import org.balvane.auditlog.transport.api.Request;

/**
 * Decides when a node without receipts has stalled. If the whole shard pauses, as in a leader change, no other node is
 * faster, and clients that all move at once multiply the load. Confined to the shard's event loop.
 */
final class StallDetector {
    private static final long TIMEOUT_MILLIS = 2_000;

    /** A working shard adds a checkpoint within this time, even when it is idle. */
    static final long POLL_INTERVAL_MILLIS = 750;

    /** A status is unproven, so it explains a wait only up to this length. */
    private static final long MAX_EXPLAINED_MILLIS = 6_500;

    private final ShardContext shard;
    private final AppendLink link;
    private final ProgressMeter progress;
    private long polledMillis = Futures.getTimeMillis();
    private long polledHeight = -1;

    private long significantProgressMillis = Long.MIN_VALUE;

    /** When the home node last reported a quorum and no new checkpoint. */
    private long shardPausedMillis = Long.MIN_VALUE;

    StallDetector(ShardContext shard, AppendLink link) {
        this.shard = shard;
        this.link = link;
        this.progress = new ProgressMeter(() -> shard.getVoters().size());
    }

    void recordSaved(long byteCount, long treeSize) {
        if (progress.recordEntry(byteCount, treeSize)) {
            significantProgressMillis = Futures.getTimeMillis();
        }
    }

    /** Returns whether to leave {@code connection}, whose oldest bundle was signed at {@code signedMillis}. */
    boolean isStalled(NodeConnection connection, long signedMillis) {
        long now = Futures.getTimeMillis();
        long sentMillis = Math.max(signedMillis, link.getConnectedMillis());
        long idleSinceMillis = Math.max(sentMillis, link.getProgressMillis());
        if (connection.getMember() == shard.getSelector().getHome()
                && now - Math.max(idleSinceMillis, polledMillis) >= POLL_INTERVAL_MILLIS) {
            polledMillis = now;
            shard.handle(connection.call(new Request.GetStatus(), NodeStatus.class), this::recordStatus, _ -> {});
        }
        long explainedMillis = Math.clamp(shardPausedMillis, sentMillis, sentMillis + MAX_EXPLAINED_MILLIS);
        long timeoutMillis = TIMEOUT_MILLIS * (link.getConsecutiveFailureCount() < 3 ? 1 : 2);

        return now - Math.max(explainedMillis, idleSinceMillis) > timeoutMillis
                || now - Math.max(explainedMillis, significantProgressMillis) > timeoutMillis * 3 / 2;
    }

    private void recordStatus(NodeStatus status) {
        long height = status.getCheckpointHeight();
        if (status.available() && height == polledHeight) {
            shardPausedMillis = Futures.getTimeMillis();
        }
        polledHeight = height;
    }
}
