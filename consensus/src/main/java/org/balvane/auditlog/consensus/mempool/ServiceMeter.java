package org.balvane.auditlog.consensus.mempool;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.pacemaker.Timeouts;
import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.ledger.LedgerState;

/**
 * Measures what the log takes from each member, and decides whether overload explains a member's backlog. A leader earns
 * that excuse only by logging more: the throughput is compared with the followers' capacity, and with its own peak.
 */
public final class ServiceMeter {
    private final Context context;
    private final NetworkEstimator estimator;
    private final Timeouts timeouts;

    /** Over a scoring window, in the cost by which {@link BundlePool} compares members. */
    private final List<SlidingSum> costByMember;

    /** Likewise, over a turnaround. */
    private final List<SlidingSum> recentCostByMember;

    /** By member: when a block last had as many of its producers as {@link BundlePool} selects. */
    private final long[] runLimitMillis;

    private final SlidingSum stableWeight = new SlidingSum();
    private final SlidingSum windowWeight = new SlidingSum();
    private final SlidingSum recentWeight = new SlidingSum();

    /** Pacing rates probe far above the capacity, so it is their minimum over one to two of {@link Timeouts#STABLE_MILLIS}. */
    private long minLinkRate = Long.MAX_VALUE;

    private long previousMinLinkRate = Long.MAX_VALUE;
    private long rotatedMillis;
    private long busyMillis = Context.NEVER;
    private long totalCost;
    private long maxMemberCost;

    /** The highest mean over {@link Timeouts#STABLE_MILLIS}, in weight per millisecond. */
    private double peakRate;

    private boolean isNearPeak;
    private long recentMillis;
    private boolean isSaturated;
    private boolean isAccelerating;

    public ServiceMeter(Context context, NetworkEstimator estimator, Timeouts timeouts) {
        this.context = context;
        this.estimator = estimator;
        this.timeouts = timeouts;
        this.costByMember = Stream.generate(SlidingSum::new)
                .limit(context.getCommittee().getMemberCount())
                .toList();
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
            stableWeight.add(now, weight);
            windowWeight.add(now, weight);
            recentWeight.add(now, weight);
            recordRunLimits(block.payload().bundles());
        }
    }

    public void tick() {
        long now = context.getTimeMillis();
        totalCost = costByMember.stream().mapToLong(this::getWindowSum).sum();
        recentMillis = Math.min(timeouts.getTurnaroundMillis(0), LedgerState.WINDOW_MILLIS) / 2;
        maxMemberCost = recentCostByMember.stream()
                .mapToLong(this::getTurnaroundSum)
                .max()
                .orElseThrow();
        if (now - rotatedMillis >= Timeouts.STABLE_MILLIS) {
            rotatedMillis = now;
            previousMinLinkRate = minLinkRate;
            minLinkRate = Long.MAX_VALUE;
        }
        minLinkRate = Math.min(minLinkRate, estimator.getPeerRate());
        if (estimator.areProcessorsSaturated()) {
            busyMillis = now;
        }
        long weight = recentWeight.getSince(now - recentMillis);
        // Beyond a full block in this time, the limit on the bytes in flight may be the bottleneck.
        isSaturated = weight >= Limits.MAX_PAYLOAD_BYTES
                || 2 * timeouts.getTransferMillis(weight, Math.min(minLinkRate, previousMinLinkRate)) >= recentMillis
                || now - busyMillis < LedgerState.WINDOW_MILLIS;
        isAccelerating = 2 * weight > getWindowSum(windowWeight);

        double meanRate = (double) stableWeight.getSince(now - Timeouts.STABLE_MILLIS) / Timeouts.STABLE_MILLIS;
        peakRate = Math.max(peakRate, meanRate);
        isNearPeak = (double) getWindowSum(windowWeight) / LedgerState.WINDOW_MILLIS > peakRate * 4 / 5;
    }

    /** If the capacity has fallen unmeasured, no leader reaches the peak. f faulty leaders lower it by under a third. */
    public void onTermChange() {
        peakRate -= peakRate / costByMember.size();
    }

    /** Returns whether the throughput is close to the highest that the shard has shown, which may be its capacity. */
    boolean isNearPeak() {
        return isNearPeak;
    }

    /** Returns whether the log has recently taken about as much as the quorum's links, processors or disks allow. */
    boolean isSaturated() {
        return isSaturated;
    }

    /** Returns whether {@code member} got half of an equal share in the length of a scoring window. */
    boolean hasFairShare(int member) {
        return getMemberBytes(member) > getEqualShareBytes() / 2;
    }

    /** Returns what {@code member} got in the length of a scoring window. */
    long getMemberBytes(int member) {
        return getWindowSum(costByMember.get(member));
    }

    long getEqualShareBytes() {
        return totalCost / costByMember.size();
    }

    /**
     * Returns whether an honest leader could have a backlog of {@code member}. It gets a fair share while the shard is
     * saturated, its windows are still opening, or the member has more producers than a block takes. Or it gets half as
     * much as any other member while the shard is near its peak.
     */
    boolean isBacklogExcused(int member) {
        boolean isLimited =
                isSaturated || isAccelerating || context.getTimeMillis() - runLimitMillis[member] < recentMillis;
        return (isLimited && hasFairShare(member))
                || (isNearPeak && 2 * getTurnaroundSum(recentCostByMember.get(member)) > maxMemberCost);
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
