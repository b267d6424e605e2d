package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;

/**
 * Bounds the blocks that a node holds in memory while it is behind its shard. The bound grows with the member count,
 * because each peer that does not answer holds up the root for a timeout (journal/hedged-pulls.md).
 */
public final class Lookahead {
    /** Only {@link #MAX_BYTES} cuts the lookahead below this. */
    public static final int MIN_BLOCK_COUNT = 128;

    static final long MAX_BYTES = 32 * 1024 * 1024;

    private static final int MAX_BLOCK_COUNT = 1024;
    private static final int MAX_RANGE_BLOCK_COUNT = 256;
    private static final int RANGE_BLOCKS_PER_MEMBER = 16;
    private static final int ENTRIES_PER_PEER = 1150;

    /** A block's header, state and votes take as many objects as this many entries. */
    private static final int BLOCK_OVERHEAD_ENTRIES = 12;

    /** The objects and the leaf hash of a parsed entry, which for tiny entries far exceed the payload. */
    private static final long ENTRY_OVERHEAD_BYTES = 128;

    private Lookahead() {}

    /** Returns the length of a range. Its requester holds all of its blocks until the checkpoint at its end. */
    static int getRangeBlockCount(Context context) {
        return Math.min(RANGE_BLOCKS_PER_MEMBER * context.getCommittee().getMemberCount(), MAX_RANGE_BLOCK_COUNT);
    }

    /** Returns whether {@code block}, which must have a header, fits. {@code payloadBytes} covers it and all lower blocks. */
    static boolean covers(Context context, BlockTree tree, PendingBlock block, long payloadBytes) {
        long blockCount = block.getHeight() - tree.getRootHeight();
        // The header may be unvalidated, with any tree size.
        long entryCount = Math.clamp(
                block.getHeader().treeSize() - tree.getRoot().getHeader().treeSize(), 0, MAX_BYTES);
        long maxEntryCount = (long) ENTRIES_PER_PEER * context.others.size();
        return payloadBytes + entryCount * ENTRY_OVERHEAD_BYTES <= MAX_BYTES
                && (blockCount <= MIN_BLOCK_COUNT
                        || (blockCount <= MAX_BLOCK_COUNT
                                && entryCount + blockCount * BLOCK_OVERHEAD_ENTRIES <= maxEntryCount));
    }
}
