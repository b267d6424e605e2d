package org.balvane.auditlog.consensus.timing;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.safety.BlockTree;
import org.balvane.auditlog.consensus.safety.VoteJournal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;

/** Computes the {@link Load} once per tick. */
public final class LoadMeter {
    /** The throughput of a saturated shard fluctuates, so it is averaged over this time. */
    private static final long THROUGHPUT_PERIOD_MILLIS = 2000;

    /** A saturated link seems free whenever its pacing rate probes upwards, so a saturation counts for this long. */
    private static final long SATURATION_HOLD_MILLIS = 5000;

    /** The leader chooses the time between its blocks, so it must not gain more than this by it. */
    private static final long MAX_LEADER_QUEUE_MILLIS = 2000;

    private final Context context;
    private final NetworkEstimator estimator;
    private final Uplink uplink;
    private final BlockTree tree;
    private final VoteJournal votes;
    private final HealthClock health;
    private final Timeouts timeouts;

    /** The payload bytes that the log took in {@link #THROUGHPUT_PERIOD_MILLIS}, in half a turnaround, and in two periods. */
    private final SlidingSum periodBytes = new SlidingSum();

    private final SlidingSum recentBytes = new SlidingSum();
    private final SlidingSum twoPeriodBytes = new SlidingSum();

    /** A throughput that only returns to its recent peak is no new load. */
    private final RecentMinimum negatedPeakBytes = new RecentMinimum();

    /** Pacing rates probe far above the capacity, so it is their minimum. */
    private final RecentMinimum peerLinkRate = new RecentMinimum();

    // When each resource was last saturated.
    private long processorsMillis = Context.NEVER;
    private long peerLinksMillis = Context.NEVER;
    private long ownLinkMillis = Context.NEVER;

    private Load load = new Load(false, false, false, 0);

    public LoadMeter(
            Context context,
            NetworkEstimator estimator,
            Uplink uplink,
            BlockTree tree,
            VoteJournal votes,
            HealthClock health,
            Timeouts timeouts) {
        this.context = context;
        this.estimator = estimator;
        this.uplink = uplink;
        this.tree = tree;
        this.votes = votes;
        this.health = health;
        this.timeouts = timeouts;
    }

    public Load getLoad() {
        return load;
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();
        long byteCount = blocks.stream()
                .flatMap(block -> block.payload().bundles().stream())
                .mapToLong(Bundle::getEncodedLength)
                .sum();
        periodBytes.add(now, byteCount);
        recentBytes.add(now, byteCount);
        twoPeriodBytes.add(now, byteCount);
    }

    public void tick() {
        long now = context.getTimeMillis();
        if (estimator.areProcessorsSaturated()) {
            processorsMillis = now;
        }
        if (estimator.countPeers(Heartbeat::isSaturated)
                > context.getCommittee().getFaultLimit()) {
            peerLinksMillis = now;
        }
        if (uplink.isSaturated()) {
            ownLinkMillis = now;
        }
        boolean isOwnLinkSaturated = now - ownLinkMillis < SATURATION_HOLD_MILLIS;
        boolean arePeerLinksSaturated = now - peerLinksMillis < SATURATION_HOLD_MILLIS;
        long blockAgeMillis = now - tree.getOldestProposalMillis(votes.getTerm(), now);

        boolean areProcessorsSaturated = now - processorsMillis < THROUGHPUT_PERIOD_MILLIS;
        // The leader alone receives all forwards, so its queue for a processor is the longest, and shows in the time
        // between its blocks.
        long leaderQueueMillis = areProcessorsSaturated && timeouts.getRun().termCount() == 0
                ? Math.min(2 * timeouts.getCheckpointGapMillis(), MAX_LEADER_QUEUE_MILLIS)
                : 0;
        load = new Load(
                isThroughputAtLimit() || isOwnLinkSaturated || health.wasQuorumSlow() || areProcessorsSaturated,
                health.isQuorumSettling()
                        || leaderQueueMillis > timeouts.getSustainedTurnaroundMillis(0)
                        || (arePeerLinksSaturated && blockAgeMillis > timeouts.getSustainedTurnaroundMillis(0)),
                isOwnLinkSaturated,
                leaderQueueMillis);
    }

    private boolean isThroughputAtLimit() {
        long now = context.getTimeMillis();
        long recentMillis = Math.min(timeouts.getTurnaroundMillis(0), THROUGHPUT_PERIOD_MILLIS) / 2;
        long byteCount = recentBytes.getSince(now - recentMillis);
        long meanByteCount = getPeriodBytes() * recentMillis / THROUGHPUT_PERIOD_MILLIS;
        long transferMillis = timeouts.getTransferMillis(
                Math.max(byteCount, meanByteCount), peerLinkRate.addValue(now, estimator.getPeerRate()));
        // On long paths the windows need seconds to open.
        long earlierBytes = twoPeriodBytes.getSince(now - 2 * THROUGHPUT_PERIOD_MILLIS) - getPeriodBytes();
        long earlierPeakBytes = -negatedPeakBytes.addValue(now, -earlierBytes);
        boolean areWindowsOpening = 2 * byteCount > getPeriodBytes()
                || getPeriodBytes() > Math.max(2 * earlierPeakBytes, Limits.MAX_SUBMITTED_BUNDLE_BYTES);
        // Beyond a full block in this time, the limit on the bytes in flight may be the bottleneck, unless the leader's
        // link is.
        boolean areWindowsFull = byteCount >= Limits.MAX_PAYLOAD_BYTES && !uplink.isLeaderSaturated();
        return 2 * transferMillis >= recentMillis || areWindowsFull || areWindowsOpening;
    }

    private long getPeriodBytes() {
        return periodBytes.getSince(context.getTimeMillis() - THROUGHPUT_PERIOD_MILLIS);
    }
}
