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
    static final long MAX_BYTES = 2L * Limits.MAX_PAYLOAD_BYTES;

    private final Deque<Block> blocks = new ArrayDeque<>();
    private long byteCount;
    private boolean isRunComplete;

    synchronized void offerBlock(Block block) {
        long firstIndex = block.getFirstIndex();
        long endIndex = block.header().treeSize();
        if (firstIndex < endIndex && byteCount < MAX_BYTES) {
            blocks.add(block);
            byteCount += block.estimateRetainedBytes();
        }
        if (firstIndex / RunId.MIN_ENTRY_COUNT < endIndex / RunId.MIN_ENTRY_COUNT) {
            isRunComplete = true;
            notifyAll();
        }
    }

    synchronized @Nullable Block pollBlock() {
        Block block = blocks.poll();
        byteCount -= block == null ? 0 : block.estimateRetainedBytes();
        return block;
    }

    /** Waits for at most {@code timeout}, unless a block has completed a run since the last call. */
    @SuppressWarnings("WaitNotInLoop") // A spurious wake-up only makes the caller look for work.
    synchronized void waitForRun(Duration timeout) throws InterruptedException {
        if (!isRunComplete) {
            wait(timeout.toMillis());
        }
        isRunComplete = false;
    }
}
