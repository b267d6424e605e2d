package org.balvane.auditlog.consensus.timing;

import org.balvane.auditlog.consensus.runtime.Context;

/** The least value of the last one to two periods. */
public final class RecentMinimum {
    private static final long PERIOD_MILLIS = 5000;

    private long minimum = Long.MAX_VALUE;
    private long previousMinimum = Long.MAX_VALUE;
    private long rotatedMillis = Context.NEVER;

    /** Adds {@code value}, and returns the minimum. */
    public long addValue(long nowMillis, long value) {
        if (nowMillis - rotatedMillis >= PERIOD_MILLIS) {
            rotatedMillis = nowMillis;
            previousMinimum = minimum;
            minimum = Long.MAX_VALUE;
        }
        minimum = Math.min(minimum, value);
        return Math.min(minimum, previousMinimum);
    }
}
