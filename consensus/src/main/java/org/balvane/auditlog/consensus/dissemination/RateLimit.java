package org.balvane.auditlog.consensus.dissemination;

import org.balvane.auditlog.consensus.progress.Peers;
import org.balvane.auditlog.consensus.progress.PipelineMetrics;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.safety.BlockTree;

/**
 * The leader's congestion control in a wide area. A quorum hides the slowest third of the shard, so the window alone
 * lets the leader outrun those nodes until their links collapse (journal/overload-control.md). The limit rises
 * additively until several peers lag, and falls with each further one. Those cannot catch up during an overload, so a
 * limit that fell for as long as they lag would end at its minimum.
 */
final class RateLimit {
    /** Well above the peak load, because liars can pretend to lag. */
    private static final double MIN_BYTES_PER_SECOND = 22e6;

    private static final double INITIAL_BYTES_PER_SECOND = 28e6;
    private static final long STEP_MILLIS = 250;
    private static final double DECREASE_FACTOR = 0.97;
    private static final double INCREASE_BYTES_PER_SECOND = 0.25e6;
    private static final int MAX_LAG_BLOCKS = 6;
    private static final long LOSS_HOLD_MILLIS = 20_000;

    private final Context context;
    private final Peers peers;
    private final BlockTree tree;
    private final PipelineMetrics metrics;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    private long steppedMillis = Context.NEVER;
    private long lossMillis = Context.NEVER;

    /** The most peers that have lagged at once since the limit last rose. */
    private int maxLaggingCount;

    RateLimit(Context context, Peers peers, BlockTree tree, PipelineMetrics metrics) {
        this.context = context;
        this.peers = peers;
        this.tree = tree;
        this.metrics = metrics;
    }

    /** Returns the time that a block of {@code payloadLength} bytes takes at the limit, which it first adjusts. */
    long chargeBlock(int payloadLength) {
        long now = context.getTimeMillis();
        if (now - steppedMillis >= STEP_MILLIS && isLimiting()) {
            steppedMillis = now;
            int laggingCount = peers.countLagging(tree.getRootHeight(), MAX_LAG_BLOCKS);
            if (laggingCount <= context.getStragglerLimit()) {
                bytesPerSecond += now - lossMillis < LOSS_HOLD_MILLIS ? 0 : INCREASE_BYTES_PER_SECOND;
                maxLaggingCount = context.getStragglerLimit();
            } else if (laggingCount > maxLaggingCount) {
                decreaseLimit();
                maxLaggingCount++;
            }
        }
        return (long) (1000.0 * payloadLength / bytesPerSecond);
    }

    /** Notes that the leader's own link dropped a block, which no peer's lag would show. */
    void recordLoss() {
        if (isLimiting()) {
            decreaseLimit();
            lossMillis = context.getTimeMillis();
        }
    }

    /** A limit that the load does not reach says nothing about the capacity, and stays as it is. */
    private boolean isLimiting() {
        return metrics.getBytesPerSecond() >= bytesPerSecond * 2 / 3;
    }

    private void decreaseLimit() {
        bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, bytesPerSecond * DECREASE_FACTOR);
    }
}
