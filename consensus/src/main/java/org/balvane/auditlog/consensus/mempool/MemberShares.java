package org.balvane.auditlog.consensus.mempool;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;
import org.balvane.auditlog.consensus.timing.LoadMeter;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Limits;

/** Measures what the log takes of each member, and so whether fair queueing ({@link BundlePool}) explains that member's backlog. */
public final class MemberShares {
    private static final long SHARE_PERIOD_MILLIS = 2000;

    /** The time for a member's most producers to take their turns, with one block per tick and a margin of two. */
    private static final long MAX_TURN_MILLIS =
            2 * Context.TICK_MILLIS * Limits.MAX_PRODUCERS_PER_MEMBER / BundlePool.MAX_RUNS_PER_MEMBER;

    private final Context context;
    private final LoadMeter loadMeter;
    private final SlidingSum totalBytes = new SlidingSum();
    private final List<SlidingSum> bytesByMember =
            Stream.generate(SlidingSum::new).limit(Limits.MAX_MEMBER_COUNT).toList();

    /** By member: when a block last had as many of its producers as every block has room for. */
    private final long[] runLimitMillis = new long[Limits.MAX_MEMBER_COUNT];

    public MemberShares(Context context, LoadMeter loadMeter) {
        this.loadMeter = loadMeter;
        this.context = context;
        Arrays.fill(runLimitMillis, Context.NEVER);
    }

    public void onCheckpoint(List<Block> blocks) {
        long now = context.getTimeMillis();
        for (Block block : blocks) {
            int[] runCounts = new int[Limits.MAX_MEMBER_COUNT];
            for (Bundle bundle : block.payload().bundles()) {
                int member = bundle.getProducer().member();
                addBytes(totalBytes, bundle);
                addBytes(bytesByMember.get(member), bundle);
                if (++runCounts[member] == BundlePool.MAX_RUNS_PER_MEMBER) {
                    runLimitMillis[member] = now;
                }
            }
        }
    }

    /** Returns half of an equal share of what the log has recently taken. */
    long getFairShareBytes() {
        return getRecentBytes(totalBytes) / context.getVoterCount() / 2;
    }

    /** Returns whether the shard is overloaded and {@code member} gets its fair share. */
    boolean isLimitedToShare(int member) {
        return loadMeter.getLoad().isOverloaded() && getRecentBytes(bytesByMember.get(member)) > getFairShareBytes();
    }

    /** Returns whether a bundle of {@code member} that is {@code ageMillis} old may be waiting for that member's other producers. */
    boolean isWaitingForTurn(int member, long ageMillis) {
        return ageMillis < MAX_TURN_MILLIS && context.getTimeMillis() - runLimitMillis[member] < SHARE_PERIOD_MILLIS;
    }

    private void addBytes(SlidingSum sum, Bundle bundle) {
        sum.add(context.getTimeMillis(), bundle.getEncodedLength());
        // Only a query discards old values.
        getRecentBytes(sum);
    }

    private long getRecentBytes(SlidingSum sum) {
        return sum.getSince(context.getTimeMillis() - SHARE_PERIOD_MILLIS);
    }
}
