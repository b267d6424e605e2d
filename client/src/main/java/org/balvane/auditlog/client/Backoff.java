package org.balvane.auditlog.client;

import java.util.concurrent.ThreadLocalRandom;

/** Spreads out the dials of the producers that wait for a shard, which would otherwise keep its starting nodes busy. */
final class Backoff {
    /** A small part of the 10 s within which appends resume. */
    private static final long MAX_DELAY_MILLIS = 1_000;

    /** The delay lengthens an outage by at most one part in this many. */
    private static final int OUTAGE_DIVISOR = 4;

    private Backoff() {}

    /** Returns a random delay for the next attempt of an operation that has failed for {@code outageMillis}. */
    static long drawDelayMillis(long minMillis, long outageMillis) {
        long maxMillis = Math.min(outageMillis / OUTAGE_DIVISOR, MAX_DELAY_MILLIS);
        return Math.max(minMillis, ThreadLocalRandom.current().nextLong(maxMillis / 2, maxMillis + 1));
    }
}
