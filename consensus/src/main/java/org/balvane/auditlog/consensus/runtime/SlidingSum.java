package org.balvane.auditlog.consensus.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** The sum of the values added within the last {@code periodMillis}. */
public final class SlidingSum {
    private record Sample(long timeMillis, long value) {}

    private final long periodMillis;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sum;

    public SlidingSum(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    public void add(long nowMillis, long value) {
        samples.add(new Sample(nowMillis, value));
        sum = get(nowMillis) + value;
    }

    public long get(long nowMillis) {
        while (!samples.isEmpty() && samples.getFirst().timeMillis() <= nowMillis - periodMillis) {
            sum -= samples.removeFirst().value();
        }
        return sum;
    }
}
