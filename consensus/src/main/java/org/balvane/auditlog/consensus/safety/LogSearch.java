package org.balvane.auditlog.consensus.safety;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.HeaderIndex;
import org.balvane.auditlog.format.SignedHeader;

/**
 * An exponential search for the two committed headers between which {@code target} falls in log order. If any committed
 * header conflicts with it, one of those does. It starts at the target's height, where it usually ends.
 */
final class LogSearch {
    final SignedHeader target;

    /** The blocks up to this height precede the target. */
    private long lowHeight;

    /** The blocks from this height on follow the target, or are not committed yet. */
    private long highHeight;

    private long nextHeight;
    private long stepBlocks = 1;

    /** Requires a {@code rootHeight} of at least 1. */
    LogSearch(SignedHeader target, long rootHeight) {
        this.target = target;
        highHeight = rootHeight + 1;
        nextHeight = Math.clamp(target.header().height(), 1, rootHeight);
    }

    long getNextHeight() {
        return nextHeight;
    }

    /** Takes the header at {@link #getNextHeight}. Returns whether another one must be read. */
    boolean narrowRange(BlockHeader committed) {
        if (HeaderIndex.LOG_ORDER.compare(committed, target.header()) < 0) {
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
