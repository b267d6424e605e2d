package org.balvane.auditlog.consensus.sync;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.MemberSet;

/** Chooses the peer that should answer a request soonest, by its round trip, its past replies and its open requests. */
final class SourceSelector {
    /** A peer's measured delay halves after this many timeouts, so that a slow or silent peer is tried again. */
    private static final int HALF_LIFE_TIMEOUT_COUNT = 64;

    private final RandomGenerator random;
    private final IntToLongFunction roundTripMillis;
    private final int[] openCounts;
    private final double[] delayMillis;
    private final long[] measuredMillis;
    private final long[] halfLifeMillis;

    SourceSelector(int memberCount, RandomGenerator random, IntToLongFunction roundTripMillis) {
        this.random = random;
        this.roundTripMillis = roundTripMillis;
        this.openCounts = new int[memberCount];
        this.delayMillis = new double[memberCount];
        this.measuredMillis = new long[memberCount];
        this.halfLifeMillis = new long[memberCount];
    }

    /** Requires at least one candidate. A random factor keeps nodes with equal measurements from all choosing one peer. */
    int chooseSource(MemberSet candidates, long nowMillis) {
        int source = -1;
        double leastCost = Double.MAX_VALUE;
        for (int peer : candidates.toArray()) {
            double replyMillis =
                    getDelayMillis(peer, nowMillis) + roundTripMillis.applyAsLong(peer) + RequestWindow.JITTER_MILLIS;
            double cost = replyMillis * (1 + openCounts[peer] + random.nextDouble());
            if (cost < leastCost) {
                leastCost = cost;
                source = peer;
            }
        }
        return source;
    }

    int getOpenCount() {
        return Arrays.stream(openCounts).sum();
    }

    void recordOpened(int peer) {
        openCounts[peer]++;
    }

    void recordClosed(int peer) {
        openCounts[peer]--;
    }

    /** Notes a reply that took {@code serviceMillis} beyond the round trip. It halves a higher delay, and no more. */
    void recordReply(int peer, long serviceMillis, long timeoutMillis, long nowMillis) {
        setDelay(peer, Math.max((double) serviceMillis, getDelayMillis(peer, nowMillis) / 2), timeoutMillis, nowMillis);
    }

    /** Notes a request that timed out or was refused. */
    void recordFailure(int peer, long timeoutMillis, long nowMillis) {
        setDelay(peer, getDelayMillis(peer, nowMillis) + timeoutMillis, timeoutMillis, nowMillis);
    }

    private void setDelay(int peer, double newDelayMillis, long timeoutMillis, long nowMillis) {
        delayMillis[peer] = newDelayMillis;
        measuredMillis[peer] = nowMillis;
        halfLifeMillis[peer] = HALF_LIFE_TIMEOUT_COUNT * timeoutMillis;
    }

    private double getDelayMillis(int peer, long nowMillis) {
        double ageMillis = (double) (nowMillis - measuredMillis[peer]);
        return delayMillis[peer] == 0 ? 0 : delayMillis[peer] / StrictMath.pow(2, ageMillis / halfLifeMillis[peer]);
    }
}
