package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.dissemination.BlockPacer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.safety.PendingBlock;

/** Moving averages of how long blocks take and how much they carry. Timeouts and the block rate follow them. */
public final class PipelineMetrics {
    /** A leader that delivers this much is never judged slow: a backlog is then overload, which no successor would cure. */
    private static final long SUFFICIENT_BYTES_PER_SECOND = 10_000_000;

    private static final long MAX_SAMPLE_MILLIS = 2000;
    private static final double SAMPLE_WEIGHT = 0.125;
    private static final double FALLING_WEIGHT = 0.5;
    private static final double RISING_WEIGHT = 0.05;
    private static final long USUAL_VOTE_MILLIS = 150;
    private static final long MAX_STRETCH_MILLIS = 3000;
    private static final long MAX_DRAIN_MILLIS = 1500;

    /** An honest leader's block takes at most as long as this many rounds of votes. */
    private static final int MAX_BLOCK_ROUND_COUNT = 6;

    private static final long SATURATED_BYTES = BlockPacer.MIN_WINDOW_BYTES / 4;

    /** Several times what a block takes in a wide area. */
    private static final long CONGESTED_BLOCK_MILLIS = 400;

    /** The longer idle interval applies once the shard has logged no entry for this long. */
    private static final long LONG_IDLE_AFTER_MILLIS = 5000;

    /** Half of an idle node's processor time goes to empty blocks. Peers count as silent after 800 ms. */
    private static final long LONG_IDLE_INTERVAL_MILLIS = 500;

    private final Context context;
    private final SlidingSum secondBytes = new SlidingSum(1000);
    private final SlidingSum twoSecondBytes = new SlidingSum(2000);
    private double voteMillis;
    private double blockMillis;
    private double commitMillis;
    private double lowCommitMillis = MAX_SAMPLE_MILLIS;
    private long fastestBlockMillis = MAX_SAMPLE_MILLIS;
    private long treeSize;
    private long treeGrownMillis = Context.NEVER;

    public PipelineMetrics(Context context) {
        this.context = context;
    }

    public void recordCheckpoint(PendingBlock block, long payloadBytes) {
        secondBytes.add(context.getTimeMillis(), payloadBytes);
        twoSecondBytes.add(context.getTimeMillis(), payloadBytes);
        if (block.getHeader().treeSize() > treeSize) {
            treeSize = block.getHeader().treeSize();
            treeGrownMillis = context.getTimeMillis();
        }
        // A follower that was paused sees a block and its votes at once, so only the leader's own blocks count.
        if (block.isProposed() && block.getHeader().leader() == context.self) {
            fastestBlockMillis =
                    Math.clamp(context.getTimeMillis() - block.getFirstSeenMillis(), 0, fastestBlockMillis);
        }
        if (block.isProposed()
                && block.getPreparedMillis() != Context.NEVER
                && block.getQuorumPreparedMillis() != Context.NEVER) {
            blockMillis = update(blockMillis, block.getCertifiedMillis() - block.getFirstSeenMillis());
            voteMillis = update(voteMillis, block.getCertifiedMillis() - block.getPreparedMillis());
            long commitSampleMillis =
                    block.getCertifiedMillis() - Math.max(block.getPreparedMillis(), block.getQuorumPreparedMillis());
            commitMillis = update(commitMillis, commitSampleMillis);
            lowCommitMillis = update(
                    lowCommitMillis,
                    commitSampleMillis,
                    commitSampleMillis < lowCommitMillis ? FALLING_WEIGHT : RISING_WEIGHT);
        }
    }

    /**
     * Forgets the delay that the previous leader caused. Otherwise a liar could stretch the timeouts for its accomplices
     * by sending one node its blocks early.
     */
    public void onTermChange() {
        voteMillis = Math.min(voteMillis, 4 * commitMillis);
        blockMillis = getCappedBlockMillis();
    }

    /** Returns the time from first seeing a block to its certified checkpoint. */
    public long getBlockMillis() {
        return (long) blockMillis;
    }

    /** Returns the time from this node's prepare vote to the certified checkpoint. */
    public long getVoteMillis() {
        return (long) voteMillis;
    }

    /** Returns the shortest time that a block of this node has taken, which approaches the propagation delay. */
    public long getFastestBlockMillis() {
        return fastestBlockMillis;
    }

    /** Returns how much longer blocks take than the network alone explains. */
    public long getQueueingMillis() {
        return Math.max(0, getBlockMillis() - fastestBlockMillis);
    }

    /**
     * Returns the time from holding a block and its prepare certificate to the certified checkpoint: one round of votes,
     * in which the leader has no part.
     */
    public long getCommitMillis() {
        return (long) commitMillis;
    }

    /** Returns a low estimate of {@link #getCommitMillis}, which leaves out the rounds that lost a vote. */
    public long getHopMillis() {
        return (long) lowCommitMillis;
    }

    /** Returns what to add to a timeout when the quorum's round trips and syncs are slow. Liars can inflate it up to a cap. */
    public long getStretchMillis() {
        return Math.clamp(4 * ((long) voteMillis - USUAL_VOTE_MILLIS), 0, MAX_STRETCH_MILLIS);
    }

    /** Returns the time between blocks without entries. */
    public long getIdleIntervalMillis() {
        return context.getTimeMillis() - treeGrownMillis >= LONG_IDLE_AFTER_MILLIS
                ? LONG_IDLE_INTERVAL_MILLIS
                : BlockPacer.IDLE_INTERVAL_MILLIS;
    }

    public long getSecondBytes() {
        return secondBytes.get(context.getTimeMillis());
    }

    public long getBytesPerSecond() {
        return twoSecondBytes.get(context.getTimeMillis()) / 2;
    }

    public boolean isCongested() {
        return blockMillis >= CONGESTED_BLOCK_MILLIS;
    }

    /**
     * Returns whether a good part of the smallest window is in flight, so that the shard and not its leader limits the
     * throughput.
     */
    public boolean isSaturated() {
        return getBytesPerSecond() * getCappedBlockMillis() / 1000 >= SATURATED_BYTES;
    }

    /** Returns how long a saturated shard takes for {@code byteCount}, up to a cap, or 0 if it is not saturated. */
    public long getDrainMillis(long byteCount) {
        return isSaturated() ? Math.min(1000 * byteCount / getBytesPerSecond(), MAX_DRAIN_MILLIS) : 0;
    }

    public boolean isThroughputSufficient() {
        return getBytesPerSecond() >= SUFFICIENT_BYTES_PER_SECOND;
    }

    /** A leader can delay its blocks, but not a round of votes, which therefore caps the block time. */
    private double getCappedBlockMillis() {
        return Math.min(blockMillis, MAX_BLOCK_ROUND_COUNT * commitMillis);
    }

    private static double update(double average, long sampleMillis) {
        return update(average, sampleMillis, SAMPLE_WEIGHT);
    }

    private static double update(double average, long sampleMillis, double weight) {
        return average + weight * (Math.clamp(sampleMillis, 0, MAX_SAMPLE_MILLIS) - average);
    }
}
