package org.balvane.auditlog.consensus.mempool;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.congestion.DeliveryWindow;
import org.balvane.auditlog.consensus.progress.HealthClock;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Measures what the log takes from each member, and decides whether overload explains a member's backlog. A leader earns
 * that excuse only by logging more: the throughput is compared with the followers' capacity.
 */
public final class ServiceMeter {
    private final Context context;
    private final NetworkEstimator estimator;
    private final HealthClock health;
    private final Timeouts timeouts;

    /** Over a scoring window, in the cost by which {@link BundlePool} compares members. */
    private final List<SlidingSum> costByMember;

    /** Likewise, over a turnaround. */
    private final List<SlidingSum> recentCostByMember;

    /** By member: when a block last had as many of its producers as {@link BundlePool} selects. */
    private final long[] runLimitMillis;

    private final SlidingSum windowWeight = new SlidingSum();
    private final SlidingSum recentWeight = new SlidingSum();

    /** Pacing rates probe far above the capacity, so it is their minimum. */
    private final RecentMinimum peerLinkRate = new RecentMinimum();

    private final RecentMinimum ownLinkRate = new RecentMinimum();
    private long busyMillis = Context.NEVER;
    private long totalCost;
    private long recentMillis;
    private boolean isSaturated;
    private boolean isOwnLinkLoaded;
    private boolean isAccelerating;
    private boolean isRising;

    public ServiceMeter(Context context, NetworkEstimator estimator, HealthClock health, Timeouts timeouts) {
        this.context = context;
        this.estimator = estimator;
        this.health = health;
        this.timeouts = timeouts;
        this.costByMember =
                Stream.generate(SlidingSum::new).limit(Limits.MAX_MEMBER_COUNT).toList();
        this.recentCostByMember =
                Stream.generate(SlidingSum::new).limit(costByMember.size()).toList();
        this.runLimitMillis = new long[costByMember.size()];
        Arrays.fill(runLimitMillis, Context.NEVER);
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();
        for (Block block : blocks) {
            long weight = 0;
            for (Bundle bundle : block.payload().bundles()) {
                long cost = (long) bundle.getEncodedLength() + BundlePool.RUN_COST_BYTES;
                costByMember.get(bundle.getProducer().member()).add(now, cost);
                recentCostByMember.get(bundle.getProducer().member()).add(now, cost);
                weight += QueuedBundle.computeWeight(bundle);
            }
            windowWeight.add(now, weight);
            recentWeight.add(now, weight);
            recordRunLimits(block.payload().bundles());
        }
    }

    public void tick() {
        long now = context.getTimeMillis();
        totalCost = costByMember.stream()
                .limit(context.getSlotCount())
                .mapToLong(this::getWindowSum)
                .sum();
        recentMillis = Math.min(timeouts.getTurnaroundMillis(0), LedgerState.WINDOW_MILLIS) / 2;
        recentCostByMember.forEach(this::getTurnaroundSum);
        if (estimator.areProcessorsSaturated()) {
            busyMillis = now;
        }
        long weight = recentWeight.getSince(now - recentMillis);
        long peerRate = peerLinkRate.addValue(now, estimator.getPeerRate());
        long ownRate = ownLinkRate.addValue(now, estimator.getQuorumRate());
        // A saturated shard commits in bursts, which the mean of a scoring window bridges.
        long loadWeight = Math.max(weight, getWindowSum(windowWeight) * recentMillis / LedgerState.WINDOW_MILLIS);
        isOwnLinkLoaded = 2 * timeouts.getTransferMillis(loadWeight, ownRate) >= recentMillis;
        // Beyond a full block in this time, the limit on the bytes in flight may be the bottleneck.
        isSaturated = weight >= Limits.MAX_PAYLOAD_BYTES
                || 2 * timeouts.getTransferMillis(loadWeight, peerRate) >= recentMillis
                || now - busyMillis < LedgerState.WINDOW_MILLIS;
        isRising = weight >= DeliveryWindow.MIN_BYTES && 3 * weight > getWindowSum(windowWeight);
        isAccelerating = 2 * weight > getWindowSum(windowWeight);
    }

    /** Returns whether the log has recently taken about as much as the quorum's links, processors or disks allow. */
    boolean isSaturated() {
        return isSaturated;
    }

    /** Returns the logged weight per millisecond in the length of a scoring window. */
    long getMeanRate() {
        return getWindowSum(windowWeight) / LedgerState.WINDOW_MILLIS;
    }

    /** Likewise, in half a turnaround. */
    long getRecentRate() {
        return recentWeight.getSince(context.getTimeMillis() - recentMillis) / recentMillis;
    }

    /** Returns whether the block window may limit {@code member}. After several failed terms, the throughput must be rising. */
    boolean isWindowLimited(int member) {
        return (isRising && hasFairShare(member))
                || (!timeouts.hasRepeatedFailures()
                        && getTurnaroundSum(recentCostByMember.get(member)) >= DeliveryWindow.MIN_BYTES);
    }

    /** Returns whether the log leaves the quorum and this node the resources for a stream of escalations. */
    boolean hasSpareCapacity() {
        return !isSaturated && !isOwnLinkLoaded;
    }

    /** Returns whether {@code member} got half of an equal share in the length of a scoring window. */
    boolean hasFairShare(int member) {
        return getWindowSum(costByMember.get(member)) > getEqualShareBytes() / 2;
    }

    /** Returns what the node of {@code member} may stream in a tick: enough to double the member's throughput. */
    long getStreamTickBytes(int member) {
        long servedBytes = Math.max(
                getWindowSum(costByMember.get(member)) * Context.TICK_MILLIS / LedgerState.WINDOW_MILLIS,
                getTurnaroundSum(recentCostByMember.get(member)) * Context.TICK_MILLIS / (2 * recentMillis));
        return 2 * (BundlePool.QUEUE_COST_BYTES + servedBytes);
    }

    /** Returns what this node's stream may have outside the log. A stalled shard gains nothing from a long one. */
    long getStreamWindowBytes() {
        long servedBytes = Math.max(
                getWindowSum(costByMember.get(context.self)),
                2 * getTurnaroundSum(recentCostByMember.get(context.self)));
        return 2 * BundlePool.QUEUE_COST_BYTES + Math.max(servedBytes, getEqualShareBytes());
    }

    long getEqualShareBytes() {
        return totalCost / context.getVoterCount();
    }

    /**
     * Returns whether an honest leader could have a backlog of {@code member}. It gets a fair share while the shard is
     * saturated or its windows are still opening. For a backlog of limited age, it also suffices that the quorum has been
     * slow, or that the member has more producers than a block takes.
     */
    boolean isBacklogExcused(int member, long ageMillis) {
        boolean hasManyProducers = context.getTimeMillis() - runLimitMillis[member] < recentMillis;
        boolean isLimited = isSaturated
                || isAccelerating
                || (health.wasQuorumSlow() && ageMillis < Timeouts.STABLE_MILLIS)
                || (hasManyProducers && ageMillis < Timeouts.RESUME_LIMIT_MILLIS);
        return isLimited && hasFairShare(member);
    }

    private long getTurnaroundSum(SlidingSum sum) {
        return sum.getSince(context.getTimeMillis() - 2 * recentMillis);
    }

    private long getWindowSum(SlidingSum sum) {
        return sum.getSince(context.getTimeMillis() - LedgerState.WINDOW_MILLIS);
    }

    private void recordRunLimits(List<Bundle> bundles) {
        if (bundles.size() >= BundlePool.MAX_RUNS_PER_MEMBER) {
            int[] producerCounts = new int[runLimitMillis.length];
            for (var producer : bundles.stream().map(Bundle::getProducer).collect(Collectors.toSet())) {
                if (++producerCounts[producer.member()] == BundlePool.MAX_RUNS_PER_MEMBER) {
                    runLimitMillis[producer.member()] = context.getTimeMillis();
                }
            }
        }
    }
}
