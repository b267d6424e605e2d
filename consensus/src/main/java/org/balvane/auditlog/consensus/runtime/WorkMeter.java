package org.balvane.auditlog.consensus.runtime;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Measures how long this node's own writes or computations take, including their wait for the disk or a processor. */
final class WorkMeter {
    private final NavigableMap<Long, Long> startMillisBySequence = new TreeMap<>();
    private final PeakAverage durationMillis = new PeakAverage();
    private long nextSequence;

    /** Returns the argument for {@link #finishTask}. */
    long startTask(long nowMillis) {
        startMillisBySequence.put(nextSequence, nowMillis);
        return nextSequence++;
    }

    void finishTask(long sequence, long nowMillis) {
        durationMillis.add(nowMillis - Objects.requireNonNull(startMillisBySequence.remove(sequence)));
    }

    long getOldestAgeMillis(long nowMillis) {
        return startMillisBySequence.isEmpty()
                ? 0
                : nowMillis - startMillisBySequence.firstEntry().getValue();
    }

    long getDurationMillis(long nowMillis) {
        return Math.max(durationMillis.get(), getOldestAgeMillis(nowMillis));
    }
}
