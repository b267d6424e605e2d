package org.balvane.auditlog.consensus.pacemaker;

import org.balvane.auditlog.consensus.progress.Debouncer;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.SlidingSum;

/**
 * Tells a fault of this node from the load of leading, which would impair a successor as well
 * (journal/slow-leader-seems-as-fast-as-its-followers.md).
 */
final class ImpairmentHistory {
    private static final long PERIOD_MILLIS = HandoverPolicy.LASTING_MILLIS;

    private final SlidingSum loggedBytes = new SlidingSum();
    private final Debouncer impairedAsFollower = new Debouncer(PERIOD_MILLIS);

    /** The bundle bytes that the log took in the last period. */
    private long periodBytes;

    /** The highest {@link #periodBytes} of a period in which this node led without an impairment, since it last followed. */
    private long sustainedBytes;

    private long unimpairedMillis;

    void recordBundleBytes(long nowMillis, long byteCount) {
        loggedBytes.add(nowMillis, byteCount);
    }

    void recordTick(long nowMillis, boolean isLeading, boolean isImpaired) {
        periodBytes = loggedBytes.getSince(nowMillis - PERIOD_MILLIS);
        unimpairedMillis = isLeading && !isImpaired ? unimpairedMillis + Context.TICK_MILLIS : 0;
        if (!isLeading) {
            sustainedBytes = 0;
        } else if (unimpairedMillis >= PERIOD_MILLIS) {
            sustainedBytes = Math.max(sustainedBytes, periodBytes);
        }
        // An impairment that ends in this node's term says nothing about a later one.
        if (!isLeading || !isImpaired) {
            impairedAsFollower.update(isImpaired);
        }
    }

    /** Returns false if this node was impaired before it led, or has led unimpaired at about the present throughput. */
    boolean canLoadExplainImpairment() {
        return !impairedAsFollower.isSet() && periodBytes > sustainedBytes * 5 / 4;
    }
}
