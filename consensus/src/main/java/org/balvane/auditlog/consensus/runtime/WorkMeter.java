package org.balvane.auditlog.consensus.runtime;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.ledger.LedgerState;

/** Measures how long this node's own writes or computations take, including their wait for the disk or a processor. */
final class WorkMeter {
    private static final long LEAST_SAMPLE_LIFETIME_MILLIS = 500;

    private final NavigableMap<Long, Long> startMillisBySequence = new TreeMap<>();
    private PeakAverage durationMillis = new PeakAverage();
    private long leastMillis;
    private long leastFinishedMillis;
    private long finishedMillis;
    private long nextSequence;

    /** Returns the argument for {@link #finishTask}. */
    long startTask(long nowMillis) {
        discardOutdatedAverage(nowMillis);
        startMillisBySequence.put(nextSequence, nowMillis);
        return nextSequence++;
    }

    void finishTask(long sequence, long nowMillis) {
        finishedMillis = nowMillis;
        long sampleMillis = nowMillis - Objects.requireNonNull(startMillisBySequence.remove(sequence));
        durationMillis.add(sampleMillis);
        if (sampleMillis <= leastMillis || nowMillis - leastFinishedMillis > LEAST_SAMPLE_LIFETIME_MILLIS) {
            // Each step at most doubles it, because the first sample after the expiry may have waited.
            leastMillis = Math.min(sampleMillis, 2 * leastMillis + Context.TICK_MILLIS);
            leastFinishedMillis = nowMillis;
        }
    }

    /** Returns about the duration of the shortest recent tasks, which waited for no others. */
    long getLeastMillis() {
        return leastMillis;
    }

    long getOldestAgeMillis(long nowMillis) {
        return startMillisBySequence.isEmpty()
                ? 0
                : nowMillis - startMillisBySequence.firstEntry().getValue();
    }

    long getDurationMillis(long nowMillis) {
        discardOutdatedAverage(nowMillis);
        return Math.max(durationMillis.get(), getOldestAgeMillis(nowMillis));
    }

    /**
     * A stalled shard starts no tasks, so a disk that has recovered would keep every timeout long. A running shard
     * writes in every scoring window, or with slower disks as soon as the peers have finished a task of the same duration.
     */
    private void discardOutdatedAverage(long nowMillis) {
        if (startMillisBySequence.isEmpty()
                && nowMillis - finishedMillis > Math.max(LedgerState.WINDOW_MILLIS, durationMillis.get())) {
            durationMillis = new PeakAverage();
        }
    }
}
