package org.balvane.auditlog.consensus;

import java.util.ArrayDeque;
import java.util.Deque;

/** The sum of the values added within the last {@code periodMillis}. */
final class SlidingSum {
    private record Sample(long timeMillis, long value) {}

    private final long periodMillis;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sum;

    SlidingSum(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void add(long nowMillis, long value) {
        samples.add(new Sample(nowMillis, value));
        sum = get(nowMillis) + value;
    }

    long get(long nowMillis) {
        while (!samples.isEmpty() && samples.getFirst().timeMillis() <= nowMillis - periodMillis) {
            sum -= samples.removeFirst().value();
        }
        return sum;
    }
}
