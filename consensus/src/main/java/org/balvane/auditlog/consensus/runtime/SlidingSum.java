package org.balvane.auditlog.consensus.runtime;

import java.util.ArrayDeque;
import java.util.Deque;

/** The sum of the values added since a time that moves forward. */
public final class SlidingSum {
    private record Sample(long timeMillis, long value) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private long sum;

    public void add(long nowMillis, long value) {
        if (value != 0) {
            samples.add(new Sample(nowMillis, value));
            sum += value;
        }
    }

    /** Also discards the values that were added until {@code startMillis}. */
    public long getSince(long startMillis) {
        while (!samples.isEmpty() && samples.getFirst().timeMillis() <= startMillis) {
            sum -= samples.removeFirst().value();
        }
        return sum;
    }
}
