package org.balvane.auditlog.custody.index;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.index.RunId;
import org.jspecify.annotations.Nullable;

/** Hands committed blocks to the indexer's thread, which would otherwise read them back from the disk. Thread-safe. */
final class BlockFeed {
    /** Beyond this, blocks are dropped, and the indexer reads their runs from the log. */
    private static final long MAX_BYTES = 2L * Limits.MAX_PAYLOAD_BYTES;

    /** The indexer is woken for this much even if no run is complete, since one run of long entries exceeds the limit. */
    private static final int WAKE_BYTES = 2 << 20;

    private final Deque<Block> blocks = new ArrayDeque<>();
    private long byteCount;
    private boolean hasWork;

    synchronized void offerBlock(Block block) {
        long firstIndex = block.getFirstIndex();
        long endIndex = block.header().treeSize();
        if (firstIndex < endIndex && byteCount < MAX_BYTES) {
            blocks.add(block);
            byteCount += block.estimateRetainedBytes();
        }
        if (byteCount >= WAKE_BYTES || firstIndex / RunId.MIN_ENTRY_COUNT < endIndex / RunId.MIN_ENTRY_COUNT) {
            hasWork = true;
            notifyAll();
        }
    }

    synchronized @Nullable Block pollBlock() {
        Block block = blocks.poll();
        byteCount -= block == null ? 0 : block.estimateRetainedBytes();
        return block;
    }

    /** Waits for at most {@code timeout}, unless a run was completed or the queue became long since the last call. */
    @SuppressWarnings("WaitNotInLoop") // A spurious wake-up only makes the caller look for work.
    synchronized void waitForWork(Duration timeout) throws InterruptedException {
        if (!hasWork) {
            wait(timeout.toMillis());
        }
        hasWork = false;
    }
}
