package org.balvane.auditlog.consensus;

import org.balvane.auditlog.format.FormatException;

/**
 * Settings that affect only speed. Nodes of one shard need not agree on them.
 *
 * @param blockIntervalMillis the shortest time between blocks that are not full; 0 derives it from the member count and the load
 * @param dataChunkPercent the share of the current followers whose chunks rebuild a payload. More saves bandwidth and
 *     waits for slower peers. Overdue blocks lower it, and saturated processors raise it
 * @param maxUncodedFanOutBytes a block is sent whole if all its copies together are this small, which saves all relay
 *     messages and a sync
 * @param snapshotLagBlocks how far behind a node must be to continue from a snapshot
 */
public record Tuning(int blockIntervalMillis, int dataChunkPercent, int maxUncodedFanOutBytes, int snapshotLagBlocks) {
    public static final Tuning DEFAULT = new Tuning(0, 78, 128 * 1024, 10_000);

    public Tuning {
        FormatException.checkRange("blockIntervalMillis", blockIntervalMillis, 0, 250);
        FormatException.checkRange("dataChunkPercent", dataChunkPercent, 1, 100);
        FormatException.checkRange("maxUncodedFanOutBytes", maxUncodedFanOutBytes, 0, Integer.MAX_VALUE);
        FormatException.checkRange("snapshotLagBlocks", snapshotLagBlocks, 1, Integer.MAX_VALUE);
    }
}
