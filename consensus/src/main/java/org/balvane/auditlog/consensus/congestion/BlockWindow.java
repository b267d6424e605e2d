package org.balvane.auditlog.consensus.congestion;

import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.PeakAverage;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.safety.PendingBlock;

/** The shard's window of blocks in flight. Every node keeps it, so that a new leader goes on at the same pace. */
public final class BlockWindow {
    /** An entry waits for a processor about this often, and for half of a block interval. */
    static final int LOOP_DELAYS_PER_BLOCK = 12;

    /** With 45 members this is 125 ms, in which a saturated shard nearly fills a block. */
    private static final double MAX_BATCHING_MILLIS_PER_MEMBER = 125.0 / 45;

    /** The chunks, their relay with the prepare votes, the commit votes and the signatures. */
    public static final int BLOCK_HOP_COUNT = 4;

    /** The early vote, the block and the lock. */
    private static final int BLOCK_SYNC_COUNT = 3;

    /** The slowest peer of the quorum may be saturated, and a larger window then lengthens its hop. */
    private static final long MAX_SLOWDOWN_MILLIS = 600;

    private final IntSupplier voterCount;
    private final LongSupplier clock;
    private final LongSupplier leastWriteMillis;
    private final NetworkEstimator estimator;
    private final SlidingSum committedBytes = new SlidingSum();
    private final PeakAverage blockBytes = new PeakAverage();
    private final DeliveryWindow window = new DeliveryWindow();
    private final PeakAverage blockMillis = new PeakAverage();

    /** The time that a block takes when nothing queues. */
    private long baseMillis;

    public BlockWindow(
            IntSupplier voterCount, LongSupplier clock, LongSupplier leastWriteMillis, NetworkEstimator estimator) {
        this.voterCount = voterCount;
        this.clock = clock;
        this.leastWriteMillis = leastWriteMillis;
        this.estimator = estimator;
    }

    /** Takes the blocks that one checkpoint commits. */
    public void recordCommit(List<PendingBlock> chain) {
        long byteCount = chain.stream()
                .filter(PendingBlock::isProposed)
                .mapToLong(PendingBlock::getPayloadLength)
                .sum();
        if (chain.stream().anyMatch(block -> block.getHeader().isTermStart())) {
            window.retainRate(clock.getAsLong());
        }
        PendingBlock newest = chain.getLast();
        recordCommit(
                byteCount,
                newest.isProposed() ? newest.getFirstSeenMillis() : Context.NEVER,
                newest.getPayloadLength());
    }

    /** {@code seenMillis} and {@code payloadBytes} describe the newest block. One that was fetched has {@link Context#NEVER}. */
    void recordCommit(long byteCount, long seenMillis, long payloadBytes) {
        long now = clock.getAsLong();
        committedBytes.add(now, byteCount);
        if (seenMillis != Context.NEVER) {
            long newestMillis = Math.min(now - seenMillis, ProgressTracker.MAX_LAG_MILLIS);
            blockMillis.add(newestMillis);
            blockBytes.add(payloadBytes);
            // If blocks become slower for another reason than load, the window shrinks until this measures them again.
            boolean wasUnloaded = committedBytes.getSince(seenMillis) <= getMinBytes();
            if (baseMillis == 0 || newestMillis < baseMillis) {
                baseMillis = newestMillis;
            } else if (wasUnloaded) {
                baseMillis += (newestMillis - baseMillis) / 4;
            }
        }
        window.recordDelivery(now, byteCount, getPeriodMillis());
    }

    /** Returns the shard's highest recent throughput, in payload bytes per millisecond. */
    public double getThroughput() {
        return window.getRate();
    }

    /** Returns what the shard moves in one period, and one bundle of the largest size. */
    public long getBytes() {
        return window.getBytes(DeliveryWindow.MIN_BYTES, getPeriodMillis());
    }

    /** Returns the time in which this window moves {@code byteCount} bytes. */
    public long computeTransferMillis(long byteCount) {
        return byteCount * getPeriodMillis() / getBytes();
    }

    /**
     * Returns the payload bytes that may be in flight. While blocks take less than the target time the window exceeds what
     * that time needs, so that a new load is soon carried, but a full window queues no longer than the target.
     */
    public long getLimitBytes() {
        long targetMillis = getExpectedMillis() * 3 / 2 + 2 * Context.TICK_MILLIS + getTransmissionMillis();
        long windowMillis = targetMillis + 2 * Math.max(0, targetMillis - blockMillis.get());
        return window.getBytes(getMinBytes(), Math.clamp(windowMillis, 4 * getBatchingMillis(), getPeriodMillis()));
    }

    /** Returns the bytes per millisecond that spread the window over the time of a block, as TCP's pacing does. */
    public long getPacingRate() {
        return 1 + getLimitBytes() / (1 + getExpectedMillis());
    }

    /** Returns the part of {@link #getQueueMillis} that the transmission of larger blocks does not explain. */
    long getExcessMillis() {
        return getQueueMillis() - getTransmissionMillis();
    }

    /**
     * Returns the time that a block would take now without a queue of blocks. A quorum that comes to need a slow
     * peer, or whose syncs all slow down, takes longer, and a window that took that for a queue would shrink without end (journal/slower-quorum-collapses-the-window.md).
     */
    private long getExpectedMillis() {
        return Math.clamp(
                Math.max(
                        baseMillis + BLOCK_HOP_COUNT * estimator.getHopSpreadMillis(),
                        BLOCK_SYNC_COUNT * leastWriteMillis.getAsLong()),
                baseMillis,
                baseMillis + MAX_SLOWDOWN_MILLIS);
    }

    /** One bundle of the largest size would be a long queue on a narrow link. */
    private long getMinBytes() {
        return Math.min(DeliveryWindow.MIN_BYTES, estimator.getQuorumRate() * Context.TICK_MILLIS);
    }

    /** Returns how long the leader, and then the relays, take to send a block at about two bytes per payload byte. */
    private long getTransmissionMillis() {
        return 4 * blockBytes.get() / estimator.getQuorumRate();
    }

    /** Returns the longest time that a block takes when the window is full. */
    public long getPeriodMillis() {
        return Math.max(3 * (getExpectedMillis() + Context.TICK_MILLIS), 4 * getBatchingMillis())
                + getTransmissionMillis();
    }

    /**
     * Returns the block interval that the processors call for. Most of their work is per block, so while events wait for
     * them, a longer interval saves more latency than it adds (journal/processor-time.md). The median peer decides,
     * because a minimal quorum always has a slow machine, and longer blocks do not relieve one that others keep busy.
     */
    public long getBatchingMillis() {
        return Math.min(
                Math.round(MAX_BATCHING_MILLIS_PER_MEMBER * voterCount.getAsInt()),
                Math.round(LOOP_DELAYS_PER_BLOCK * estimator.getMedianLoopDelayMillis()));
    }

    /** Returns the time from first seeing a block to its commit. */
    public long getBlockMillis() {
        return blockMillis.get();
    }

    /** Returns how much longer blocks take than without load. */
    public long getQueueMillis() {
        return blockMillis.get() - baseMillis;
    }

    /** Returns whether blocks queue for a processor, a disk or a link for as long as the window allows. */
    public boolean isSaturated() {
        return blockMillis.get() >= getPeriodMillis();
    }
}
