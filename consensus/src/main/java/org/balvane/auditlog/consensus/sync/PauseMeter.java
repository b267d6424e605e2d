package org.balvane.auditlog.consensus.sync;

import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.consensus.runtime.Context;

/** Estimates the payload that this node missed while its process was paused (journal/pause-recovery.md). */
final class PauseMeter {

    private long activeMillis = Context.NEVER;
    private long periodStartMillis = Context.NEVER;
    private long periodBytes;

    /** What this node checkpointed in the previous period, in bytes per millisecond. */
    private double payloadRate;

    void recordCheckpointed(long byteCount) {
        periodBytes += byteCount;
    }

    /** Returns the estimate for the last period of the pause that ends at {@code nowMillis}, or 0. A running node calls this at every tick. */
    long takeMissedBytes(long nowMillis) {
        long gapMillis = nowMillis - activeMillis;
        activeMillis = nowMillis;
        long missedBytes = gapMillis > 2 * Context.TICK_MILLIS
                ? (long) (payloadRate * Math.min(gapMillis, ProgressTracker.SILENCE_MILLIS))
                : 0;
        if (nowMillis - periodStartMillis >= ProgressTracker.SILENCE_MILLIS) {
            payloadRate = (double) periodBytes / (nowMillis - periodStartMillis);
            periodStartMillis = nowMillis;
            periodBytes = 0;
        }
        return missedBytes;
    }
}
