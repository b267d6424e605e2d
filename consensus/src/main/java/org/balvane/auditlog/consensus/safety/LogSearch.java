package org.balvane.auditlog.consensus.safety;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.HeaderIndex;

/**
 * An exponential search for the two committed headers between which a target header falls in log order. If any committed
 * header conflicts with it, one of those does. It starts at the target's height, where it usually ends.
 */
final class LogSearch {
    final UncommittedHeaders.Item item;

    /** Whether this node lacked the next block. The search resumes at the header's next offer. */
    boolean isSuspended;

    /** The blocks up to this height precede the target. */
    private long lowHeight;

    /** The blocks from this height on follow the target, or are not committed yet. */
    private long highHeight;

    private long nextHeight;
    private long stepBlocks = 1;

    LogSearch(UncommittedHeaders.Item item) {
        this.item = item;
    }

    BlockHeader getHeader() {
        return item.signed.header();
    }

    /** The first call fixes the range, and requires a {@code rootHeight} of at least 1. */
    long selectNextHeight(long rootHeight) {
        if (highHeight == 0) {
            highHeight = rootHeight + 1;
            nextHeight = Math.clamp(getHeader().height(), 1, rootHeight);
        }
        return nextHeight;
    }

    /** Takes the header at {@link #selectNextHeight}. Returns whether another one must be read. */
    boolean narrowRange(BlockHeader committed) {
        if (HeaderIndex.LOG_ORDER.compare(committed, getHeader()) < 0) {
            lowHeight = nextHeight;
            nextHeight += stepBlocks;
        } else {
            highHeight = nextHeight;
            nextHeight -= stepBlocks;
        }
        stepBlocks = Math.min(2 * stepBlocks, highHeight - lowHeight);
        if (nextHeight <= lowHeight || nextHeight >= highHeight) {
            nextHeight = (lowHeight + highHeight) / 2;
        }
        return highHeight - lowHeight > 1;
    }
}
