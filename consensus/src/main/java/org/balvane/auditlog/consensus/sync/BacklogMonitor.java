package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.CertifiedHead;

/**
 * Notices that the shard has stopped while this node has a backlog that it cannot fetch soon. A node on a link narrower
 * than the load falls behind without bound, and the quorum needs it as soon as f other members fall silent.
 */
final class BacklogMonitor {

    private final Context context;
    private final PeerView peers;
    private final BlockTree tree;
    private final CertifiedHead head;
    private long measuredMillis = Context.NEVER;
    private long shardHeight = -1;
    private long missingCount;
    private boolean isFetchTooSlow;

    BacklogMonitor(Context context, PeerView peers, BlockTree tree, CertifiedHead head) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.head = head;
    }

    /** A period is the time without a checkpoint that makes a stall. A stall is noticed within two, and the fetch may take two more. */
    void advance() {
        if (context.getTimeMillis() - measuredMillis < ProgressTracker.SILENCE_MILLIS) {
            return;
        }
        long newShardHeight = peers.findHonestHeight(
                head.getHeight(), tree.getRootHeight() + context.config.tuning().snapshotLagBlocks());
        long heldCount = tree.getBlocks().stream()
                .filter(block -> block.findBlock() != null && block.getHeight() <= newShardHeight)
                .count();
        long newMissingCount = newShardHeight - tree.getRootHeight() - heldCount;
        // One more block may have been about to arrive.
        long fetchedCount = Math.max(0, missingCount - newMissingCount) + 1;
        isFetchTooSlow = newShardHeight == shardHeight && newMissingCount > 2 * fetchedCount;
        measuredMillis = context.getTimeMillis();
        shardHeight = newShardHeight;
        missingCount = newMissingCount;
    }

    boolean isDelayingShard() {
        return isFetchTooSlow
                && tree.getRootHeight() < shardHeight
                && !peers.includesHonestMember(peers.selectAhead(shardHeight));
    }
}
