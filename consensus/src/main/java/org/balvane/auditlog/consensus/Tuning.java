package org.balvane.auditlog.consensus;

import org.balvane.auditlog.format.FormatException;

/**
 * Settings that affect only speed. Nodes of one shard need not agree on them, except on {@code dataPath}.
 *
 * @param blockIntervalMillis the shortest time between blocks; 0 derives it from the member count
 * @param dataChunkPercent the share of the live followers whose chunks rebuild a payload. More saves bandwidth and
 *     waits for slower peers
 * @param sendWholeBlocks makes the leader send every block uncoded. It saves one hop, and is off because the leader then
 *     sends n - 1 bytes per entry byte; turn it on only to compare (journal/dissemination.md)
 * @param maxUncodedFanOutBytes a block is sent whole if all its copies together are this small, which saves all relay
 *     messages and a sync
 * @param snapshotLagBlocks how far behind a node must be to continue from a snapshot
 * @param dataPath how entries reach the nodes. Lanes send a sixth fewer bytes and depose a throttling leader. They
 *     are off because they raise the p99 and can depose an honest leader on saturated links; turn them on only against a
 *     leader that throttles (journal/data-path.md)
 */
public record Tuning(
        int blockIntervalMillis,
        int dataChunkPercent,
        boolean sendWholeBlocks,
        int maxUncodedFanOutBytes,
        int snapshotLagBlocks,
        DataPath dataPath) {
    public static final Tuning DEFAULT = new Tuning(0, 64, false, 128 * 1024, 10_000, DataPath.LEADER_CODED);

    public Tuning {
        FormatException.checkRange("blockIntervalMillis", blockIntervalMillis, 0, 250);
        FormatException.checkRange("dataChunkPercent", dataChunkPercent, 1, 100);
        FormatException.checkRange("maxUncodedFanOutBytes", maxUncodedFanOutBytes, 0, Integer.MAX_VALUE);
        FormatException.checkRange("snapshotLagBlocks", snapshotLagBlocks, 1, Integer.MAX_VALUE);
    }

    /** Creates settings for the leader-coded data path. */
    public Tuning(
            int blockIntervalMillis,
            int dataChunkPercent,
            boolean sendWholeBlocks,
            int maxUncodedFanOutBytes,
            int snapshotLagBlocks) {
        this(
                blockIntervalMillis,
                dataChunkPercent,
                sendWholeBlocks,
                maxUncodedFanOutBytes,
                snapshotLagBlocks,
                DataPath.LEADER_CODED);
    }

    public long getMinBlockIntervalMillis(int memberCount) {
        return blockIntervalMillis > 0 ? blockIntervalMillis : memberCount * 5L / 9;
    }

    public Tuning withDataPath(DataPath newDataPath) {
        return new Tuning(
                blockIntervalMillis,
                dataChunkPercent,
                sendWholeBlocks,
                maxUncodedFanOutBytes,
                snapshotLagBlocks,
                newDataPath);
    }
}
