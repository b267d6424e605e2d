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

    /** Below this rate an upload gets no extension, so a node cannot hold a short bundle with one. */
    private static final long MIN_BYTES_PER_MILLI = 1;

    private final ShardContext shard;
    private final TimeoutExtension extension;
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
        this.extension = new TimeoutExtension(shard::getFaultLimit);
        this.progress = new ProgressMeter(() -> shard.getVoters().size());
    }

    void recordSaved(long byteCount, long treeSize) {
        if (progress.recordEntry(byteCount, treeSize)) {
            significantProgressMillis = Futures.getTimeMillis();
        }
    }

    /** Takes the time from the transmission of a bundle to its receipt. */
    void recordReceipt(long waitedMillis) {
        extension.recordCompletion(waitedMillis);
    }

    /** Must precede the close of a stalled {@code connection}. A node that answers the status requests behind the bundles has those whole. */
    void recordStall(NodeConnection connection) {
        if (connection.getCallWaitMillis() >= POLL_INTERVAL_MILLIS) {
            extension.recordExpiry(connection.getMember());
        }
    }

    /** Returns whether to leave {@code connection}, which was sent {@code sentBytes}, the oldest of them signed at {@code signedMillis}. */
    boolean isStalled(NodeConnection connection, long signedMillis, long sentBytes) {
        long now = Futures.getTimeMillis();
        long sentMillis = Math.max(signedMillis, link.getConnectedMillis());
        long idleSinceMillis = Math.max(sentMillis, link.getProgressMillis());
        boolean isHome = connection.getMember() == shard.getSelector().getHome();
        // Any node's answer shows that a long upload has ended.
        if ((isHome || sentBytes >= SendWindow.MIN_LIMIT_BYTES)
                && now - Math.max(idleSinceMillis, polledMillis) >= POLL_INTERVAL_MILLIS) {
            polledMillis = now;
            shard.handle(
                    connection.call(new Request.GetStatus(), NodeStatus.class),
                    isHome ? this::recordStatus : _ -> {},
                    _ -> {});
        }
        long explainedMillis = Math.clamp(shardPausedMillis, sentMillis, sentMillis + MAX_EXPLAINED_MILLIS);
        long timeoutMillis = TIMEOUT_MILLIS * (link.getConsecutiveFailureCount() < 3 ? 1 : 2);
        long uploadMillis = Math.min(extension.getMillis(), sentBytes / MIN_BYTES_PER_MILLI);
        connection.setUploadMillis(uploadMillis);
        timeoutMillis += uploadMillis;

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
