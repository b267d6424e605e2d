package org.balvane.auditlog.consensus.progress;

import java.util.Arrays;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Limits;

/**
 * Measures each peer's vote delay: the time from hearing of a block until the peer's commit vote for it or a descendant
 * arrives. It is shown to operators, and no decision depends on it.
 */
public final class VoteDelayMeter {
    /** A vote for an older height is not measured; such a peer shows as lagging instead. */
    private static final int HEIGHT_COUNT = 1024;

    /** The time constant of the mean. */
    private static final double MEAN_PERIOD_MILLIS = 5000;

    /** One late vote, as after a start, does not make a peer slow. */
    private static final double MAX_WEIGHT = 0.1;

    private final Context context;
    private final BlockTree tree;

    /** By height modulo {@link #HEIGHT_COUNT}. */
    private final long[] heights = new long[HEIGHT_COUNT];

    private final long[] seenMillis = new long[HEIGHT_COUNT];

    private final long[] votedHeights = new long[Limits.MAX_MEMBER_COUNT];
    private final long[] votedMillis = new long[Limits.MAX_MEMBER_COUNT];
    private final double[] meanMillis = new double[Limits.MAX_MEMBER_COUNT];

    public VoteDelayMeter(Context context, BlockTree tree) {
        this.context = context;
        this.tree = tree;
        Arrays.fill(votedMillis, Context.NEVER);
    }

    void recordCommit(int voter, BlockId block) {
        if (block.height() <= votedHeights[voter] || !trackBlock(block)) {
            return;
        }
        // A node that pauses votes only for the newest block afterwards, so the oldest block that the vote covers
        // counts.
        long height = isTracked(votedHeights[voter] + 1) ? votedHeights[voter] + 1 : block.height();
        long now = context.getTimeMillis();
        long delayMillis = Math.min(now - seenMillis[getIndex(height)], ProgressTracker.MAX_LAG_MILLIS);
        double weight = Math.min(MAX_WEIGHT, (now - votedMillis[voter]) / MEAN_PERIOD_MILLIS);
        meanMillis[voter] += weight * (delayMillis - meanMillis[voter]);
        votedHeights[voter] = block.height();
        votedMillis[voter] = now;
        context.listener.onVoteDelay(voter, delayMillis);
    }

    /** Returns the recent mean delay of {@code member}, or -1 if it has not voted recently. */
    public int getMeanMillis(int member) {
        return context.getTimeMillis() - votedMillis[member] > MEAN_PERIOD_MILLIS ? -1 : (int) meanMillis[member];
    }

    /** Returns whether this node knows when it first heard of the height of {@code block}. */
    private boolean trackBlock(BlockId block) {
        PendingBlock pending = isTracked(block.height()) ? null : tree.find(BlockKey.of(block));
        if (pending != null && pending.findHeader() != null) {
            heights[getIndex(block.height())] = block.height();
            seenMillis[getIndex(block.height())] = pending.getFirstSeenMillis();
        }
        return isTracked(block.height());
    }

    private boolean isTracked(long height) {
        return heights[getIndex(height)] == height;
    }

    private static int getIndex(long height) {
        return Math.floorMod(height, HEIGHT_COUNT);
    }
}
