package org.balvane.auditlog.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the time between the shard's checkpoints while a producer waits for receipts. Their heights tell a slow or
 * paused shard from one that is busy with a queue.
 */
final class CheckpointIntervals {
    /** The usual interval is an average over about this many checkpoints. */
    private static final int AVERAGED_COUNT = 32;

    private record Interval(long endMillis, long lengthMillis) {}

    /** Each interval is later and shorter than the one before it. */
    private final Deque<Interval> longest = new ArrayDeque<>();

    private long height;
    private double usualMillis;

    /** Returns the height of the last recorded checkpoint, or 0. */
    long getHeight() {
        return height;
    }

    /** Estimates the longest interval up to {@code newHeight}, which exceeds {@link #getHeight}. The oldest bundle was signed at {@code signedMillis}. */
    long recordCheckpoint(long newHeight, long signedMillis, long nowMillis) {
        long count = newHeight - height;
        long gapMillis = longest.isEmpty() ? 0 : nowMillis - longest.getLast().endMillis();
        long waitedMillis = Math.min(gapMillis, nowMillis - signedMillis);
        // The blocks that were in flight before a pause are certified together after it, so the mean would hide it.
        long lengthMillis = Math.max(waitedMillis / count, waitedMillis - (long) (2 * (count - 1) * usualMillis));
        double weight = usualMillis == 0 ? 1 : Math.min(1, (double) count / AVERAGED_COUNT);
        usualMillis += weight * ((double) gapMillis / count - usualMillis);
        height = newHeight;
        while (!longest.isEmpty() && longest.getLast().lengthMillis() <= lengthMillis) {
            longest.removeLast();
        }
        longest.addLast(new Interval(nowMillis, lengthMillis));
        while (longest.getFirst().endMillis() < signedMillis) {
            longest.removeFirst();
        }
        return lengthMillis;
    }

    /** Returns the longest interval that ended after {@code sinceMillis}, or 0. */
    long getLongestSince(long sinceMillis) {
        for (Interval interval : longest) {
            if (interval.endMillis() > sinceMillis) {
                return interval.lengthMillis();
            }
        }
        return 0;
    }
}
