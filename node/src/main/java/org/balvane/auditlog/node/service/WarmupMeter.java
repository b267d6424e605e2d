package org.balvane.auditlog.node.service;

import org.balvane.auditlog.transport.api.Response;

/** Counts the node's first seconds of load, in which the JVM compiles the code for it. Confined to the event loop. */
final class WarmupMeter {
    /** A longer interval between two checkpoints with entries counts as this, since the node was idle or stalled. */
    private static final long MAX_STEP_MILLIS = 500;

    private long remainingMillis = Response.NodeLoad.MAX_WARMUP_MILLIS;
    private long lastMillis;
    private long lastTreeSize = -1;

    void recordCheckpoint(long nowMillis, long treeSize) {
        if (treeSize > lastTreeSize) {
            long stepMillis = lastTreeSize < 0 ? 0 : Math.min(nowMillis - lastMillis, MAX_STEP_MILLIS);
            remainingMillis = Math.max(0, remainingMillis - stepMillis);
            lastMillis = nowMillis;
            lastTreeSize = treeSize;
        }
    }

    int getRemainingMillis() {
        return (int) remainingMillis;
    }
}
