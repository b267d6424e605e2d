package org.balvane.auditlog.format.peers;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.MemberSet;

/** Chooses the peer that should answer a request soonest, by its round trip, its past replies and its open requests. Catch-up, backfill and the repair of fragments all choose with it. Not thread-safe. */
public final class SourceSelector {
    /** A peer's measured delay halves after this many timeouts, so that a slow or silent peer is tried again. */
    private static final int HALF_LIFE_TIMEOUT_COUNT = 64;

    /** Shorter delays are noise, so open requests outweigh them. */
    private static final long JITTER_MILLIS = 20;

    private final RandomGenerator random;
    private final IntToLongFunction roundTripMillis;
    private final int[] openCounts;
    private final double[] delayMillis;
    private final long[] measuredMillis;
    private final long[] halfLifeMillis;

    public SourceSelector(int memberCount, RandomGenerator random, IntToLongFunction roundTripMillis) {
        this.random = random;
        this.roundTripMillis = roundTripMillis;
        this.openCounts = new int[memberCount];
        this.delayMillis = new double[memberCount];
        this.measuredMillis = new long[memberCount];
        this.halfLifeMillis = new long[memberCount];
    }

    /** Requires at least one candidate. A random factor keeps nodes with equal measurements from all choosing one peer. */
    public int chooseSource(MemberSet candidates, long nowMillis) {
        int source = -1;
        double leastCost = Double.MAX_VALUE;
        for (int peer : candidates.toArray()) {
            double replyMillis = getDelayMillis(peer, nowMillis) + roundTripMillis.applyAsLong(peer) + JITTER_MILLIS;
            double cost = replyMillis * (1 + openCounts[peer] + random.nextDouble());
            if (cost < leastCost) {
                leastCost = cost;
                source = peer;
            }
        }
        return source;
    }

    public int getOpenCount() {
        return Arrays.stream(openCounts).sum();
    }

    public void recordOpened(int peer) {
        openCounts[peer]++;
    }

    public void recordClosed(int peer) {
        openCounts[peer]--;
    }

    /** Notes a reply that took {@code serviceMillis} beyond the round trip. It halves a higher delay, and no more. */
    public void recordReply(int peer, long serviceMillis, long timeoutMillis, long nowMillis) {
        setDelay(peer, Math.max((double) serviceMillis, getDelayMillis(peer, nowMillis) / 2), timeoutMillis, nowMillis);
    }

    /** Notes a request that timed out or was refused. */
    public void recordFailure(int peer, long timeoutMillis, long nowMillis) {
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
