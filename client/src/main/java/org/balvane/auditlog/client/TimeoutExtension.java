package org.balvane.auditlog.client;

import java.util.function.IntSupplier;
import org.balvane.auditlog.format.MemberSet;

/**
 * The time that is added to a timeout whose expiry discards a partial transfer, so that some attempt fits a narrow link. It starts only
 * once more members have been too slow than can be faulty, so lying nodes alone cannot lengthen a failover. Thread-safe.
 */
final class TimeoutExtension {
    private static final long MIN_MILLIS = 4_000;
    private static final long MAX_MILLIS = 300_000;

    private final IntSupplier faultLimit;
    private MemberSet slowMembers = MemberSet.EMPTY;
    private long millis;

    TimeoutExtension(IntSupplier faultLimit) {
        this.faultLimit = faultLimit;
    }

    synchronized long getMillis() {
        return millis;
    }

    synchronized void recordExpiry(int member) {
        slowMembers = slowMembers.with(member);
        if (slowMembers.size() > faultLimit.getAsInt()) {
            millis = Math.clamp(2 * millis, MIN_MILLIS, MAX_MILLIS);
        }
    }

    /** Keeps at most twice the {@code elapsedMillis} of a completed transfer, and nothing if that was fast. */
    synchronized void recordCompletion(long elapsedMillis) {
        millis = 2 * elapsedMillis < MIN_MILLIS / 2 ? 0 : Math.min(millis, 2 * elapsedMillis);
        if (millis == 0) {
            slowMembers = MemberSet.EMPTY;
        }
    }
}
