package org.balvane.auditlog.consensus;

/** Bounds the blocks that a node holds in memory while it is behind its shard (journal/hedged-pulls.md). */
final class Lookahead {
    /** Two ranges, so that one is fetched while the other is validated and synced. */
    static final int MAX_BLOCK_COUNT = 2 * ReplicaStore.RANGE_BLOCK_COUNT;

    static final long MAX_BYTES = 32 * 1024 * 1024;

    /** The objects and the leaf hash of a parsed entry, which for tiny entries far exceed the payload. */
    private static final long ENTRY_OVERHEAD_BYTES = 128;

    private Lookahead() {}

    /** Returns whether {@code block}, which must have a header, fits. {@code payloadBytes} covers it and all lower blocks. */
    static boolean covers(BlockTree tree, PendingBlock block, long payloadBytes) {
        // The header may be unvalidated, with any tree size.
        long entryCount = Math.clamp(
                block.getHeader().treeSize() - tree.getRoot().getHeader().treeSize(), 0, MAX_BYTES);
        return block.getHeight() - tree.getRootHeight() <= MAX_BLOCK_COUNT
                && payloadBytes + entryCount * ENTRY_OVERHEAD_BYTES <= MAX_BYTES;
    }
}
