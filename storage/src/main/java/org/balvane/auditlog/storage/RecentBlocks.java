package org.balvane.auditlog.storage;

import java.util.LinkedHashMap;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.jspecify.annotations.Nullable;

/** The newest committed blocks of the open segment, bounded in bytes. Thread-safe. */
final class RecentBlocks {
    private static final int MAX_BYTES = 4 * 1024 * 1024;

    /** Estimates of what parsing adds to a block's encoding. */
    private static final int BLOCK_OVERHEAD_BYTES = 16 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final LinkedHashMap<Long, Block> blocksByHeight = new LinkedHashMap<>();
    private long byteCount;

    synchronized void addAll(List<Block> blocks) {
        for (Block block : blocks) {
            blocksByHeight.put(block.header().height(), block);
            byteCount += estimateSize(block);
        }
        while (byteCount > MAX_BYTES && blocksByHeight.size() > 1) {
            byteCount -= estimateSize(blocksByHeight.pollFirstEntry().getValue());
        }
    }

    synchronized void clear() {
        blocksByHeight.clear();
        byteCount = 0;
    }

    synchronized @Nullable Block find(long height) {
        return blocksByHeight.get(height);
    }

    private static long estimateSize(Block block) {
        return BLOCK_OVERHEAD_BYTES
                + block.encodedPayload().length()
                + (long) ENTRY_OVERHEAD_BYTES * block.payload().getEntryCount();
    }
}
