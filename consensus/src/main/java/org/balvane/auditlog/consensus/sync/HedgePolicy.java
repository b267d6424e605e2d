package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTable;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;

/**
 * Decides when, in a stalled shard, to ask another peer for a block before the last request has timed out. A token
 * bucket keeps all members together far below one link's rate, so large payloads are left to their timeouts
 * (journal/hedged-pulls.md).
 */
final class HedgePolicy {
    /** Longer than a round trip in a wide area, and short enough to ask several peers within a progress timeout. */
    private static final long MIN_DELAY_MILLIS = 100;

    private static final long SHARD_BYTES_PER_MILLISECOND = 4 * 1024;
    private static final long BURST_MILLIS = 1000;

    /** The header and the processor time of a reply. */
    private static final long REPLY_OVERHEAD_BYTES = 2048;

    private final Context context;
    private final BlockTable<FetchState> fetches;
    private final BlockTree tree;
    private final PayloadWindow window;
    private long spentUntilMillis = Context.NEVER;

    HedgePolicy(Context context, BlockTable<FetchState> fetches, BlockTree tree, PayloadWindow window) {
        this.context = context;
        this.fetches = fetches;
        this.tree = tree;
        this.window = window;
    }

    /** Returns whether to send a hedged request for the missing {@code block} now, and if so charges it. */
    boolean tryHedge(PendingBlock block) {
        if (!isDue(block)) {
            return false;
        }
        long now = context.getTimeMillis();
        long shardBytes = estimateReplyBytes(block) * context.getCommittee().getMemberCount();
        long untilMillis = Math.max(spentUntilMillis, now) + shardBytes / SHARD_BYTES_PER_MILLISECOND;
        if (untilMillis > now + BURST_MILLIS) {
            return false;
        }
        spentUntilMillis = untilMillis;
        fetches.get(block).hedgedMillis = now;
        return true;
    }

    /** A block that has not been requested yet gets one more delay for its chunks. */
    private boolean isDue(PendingBlock block) {
        long sinceMillis = Math.max(
                block.getFirstSeenMillis() + MIN_DELAY_MILLIS,
                Math.max(fetches.get(block).requestedMillis, fetches.get(block).hedgedMillis));
        long delayMillis = Math.max(MIN_DELAY_MILLIS, window.getFastestReplyMillis() * 3 / 2);
        return context.getTimeMillis() - sinceMillis >= delayMillis;
    }

    private long estimateReplyBytes(PendingBlock block) {
        long headerCount = Math.min(block.getHeight() - tree.getRootHeight(), HeaderReply.MAX_HEADER_COUNT);
        return REPLY_OVERHEAD_BYTES
                + (block.findHeader() == null ? headerCount * BlockServer.HEADER_BYTES : block.getPayloadLength());
    }
}
