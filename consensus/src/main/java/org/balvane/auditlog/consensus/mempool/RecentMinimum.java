package org.balvane.auditlog.consensus.mempool;

import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.timing.Timeouts;

/** The least value of the last one to two periods of {@link Timeouts#STABLE_MILLIS}. */
final class RecentMinimum {
    private long minimum = Long.MAX_VALUE;
    private long previousMinimum = Long.MAX_VALUE;
    private long rotatedMillis = Context.NEVER;

    /** Adds {@code value}, and returns the minimum. */
    long addValue(long nowMillis, long value) {
        if (nowMillis - rotatedMillis >= Timeouts.STABLE_MILLIS) {
            rotatedMillis = nowMillis;
            previousMinimum = minimum;
            minimum = Long.MAX_VALUE;
        }
        minimum = Math.min(minimum, value);
        return Math.min(minimum, previousMinimum);
    }
}
