package org.balvane.auditlog.consensus.sync;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedRange;

/** Bounds the blocks that a node fetches above its root, which it holds in memory until they are checkpointed. They get as much as blocks in flight. */
final class MemoryBudget {

    /** The most heap that the blocks of one range may take. */
    static final long MAX_RANGE_BYTES = 4 * DeliveryWindow.MAX_BYTES;

    /** One range is being written, the payloads of the next are arriving, and those of the third are being requested. */
    private static final int RANGE_COUNT = 3;

    /** The block count grows with the shard, because each peer that does not answer holds up the root for a while. */
    static final int RANGE_BLOCKS_PER_PEER = 16;

    private MemoryBudget() {}

    /** Returns the length of a range. Its requester holds all of its blocks until the checkpoint at its end. */
    static int getRangeBlockCount(Context context) {
        return Math.min(RANGE_BLOCKS_PER_PEER * context.getOtherVoters().size(), BlockTree.MAX_PROPOSAL_DEPTH);
    }

    static int getMaxBlockCount(Context context) {
        return RANGE_COUNT * getRangeBlockCount(context);
    }

    /** Returns whether {@code block}, which must have a header, fits. {@code payloadBytes} covers it and all lower blocks. */
    static boolean covers(Context context, BlockTree tree, PendingBlock block, long payloadBytes) {
        return estimateHeapBytes(payloadBytes, tree.getRoot().getHeader(), block.getHeader())
                        <= DeliveryWindow.MAX_BYTES
                && block.getHeight() - tree.getRootHeight() < getMaxBlockCount(context);
    }

    /** Returns the heap of the blocks above {@code parent} up to {@code last}, whose payloads have {@code payloadBytes}. */
    static long estimateHeapBytes(long payloadBytes, BlockHeader parent, BlockHeader last) {
        // The header may be unvalidated, with any tree size.
        long entryCount = Math.clamp(last.treeSize() - parent.treeSize(), 0, MAX_RANGE_BYTES);
        return payloadBytes + entryCount * Bundle.ENTRY_HEAP_BYTES;
    }

    /** Returns whether a range exceeds the heap, or would leave the requester's stored checkpoints too far apart to be served. */
    static boolean isOversized(List<BlockHeader> headers) {
        return headers.size() > CertifiedRange.MAX_ANCESTOR_COUNT / 2 || estimateHeapBytes(headers) > MAX_RANGE_BYTES;
    }

    /** Omits the entries of the first block, whose count only its parent's header shows. */
    static long estimateHeapBytes(List<BlockHeader> headers) {
        return estimateHeapBytes(sumPayloadBytes(headers), headers.getFirst(), headers.getLast());
    }

    static long sumPayloadBytes(List<BlockHeader> headers) {
        return headers.stream().mapToLong(header -> header.payload().length()).sum();
    }
}
