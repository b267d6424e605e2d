package org.balvane.auditlog.custody;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.LogHistory;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the next range ends. That depends only on the headers and the policy, so all members code the same ranges. It reads each
 * header about once. Not thread-safe.
 */
final class RangePlanner {
    /** Bounds the memory of a {@link RangeWriter}. The last block may exceed it. */
    static final int MAX_ENTRY_COUNT = 1 << 18;

    private final LogHistory history;
    private final HistoryPolicy policy;
    private final long firstHeight;
    private final long firstIndex;
    private final long previousEndMillis;

    private long byteCount;
    private long height;
    private @Nullable BlockHeader end;

    /** Plans a range whose parent block has the log time {@code previousEndMillis}. */
    RangePlanner(LogHistory history, HistoryPolicy policy, long firstHeight, long firstIndex, long previousEndMillis) {
        this.history = history;
        this.policy = policy;
        this.firstHeight = firstHeight;
        this.firstIndex = firstIndex;
        this.previousEndMillis = previousEndMillis;
        height = firstHeight - 1;
    }

    boolean isFor(HistoryPolicy otherPolicy, long otherFirstHeight) {
        return policy.equals(otherPolicy) && firstHeight == otherFirstHeight;
    }

    /** Returns the header of the range's last block, or null if the log does not reach it yet. */
    @Nullable
    BlockHeader findEnd() {
        while (end == null && height < history.getHeight()) {
            for (BlockHeader header : history.readHeaders(height + 1).getHeaders()) {
                height = header.height();
                byteCount += RangeBlocks.getCodedLength(header);
                if (isEnd(header)) {
                    end = header;
                    break;
                }
            }
        }
        return end;
    }

    /** The limit on time keeps a quiet shard from holding full copies for more than two periods. */
    private boolean isEnd(BlockHeader header) {
        return byteCount >= policy.rangeBytes()
                || header.height() - firstHeight + 1 == RangeDescriptor.MAX_BLOCK_COUNT
                || header.treeSize() - firstIndex >= MAX_ENTRY_COUNT
                || policy.isDue(previousEndMillis, header.summary().timeMillis());
    }
}
