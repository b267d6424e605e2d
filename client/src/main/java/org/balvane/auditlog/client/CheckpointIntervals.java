package org.balvane.auditlog.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the time between the shard's checkpoints while a producer waits for receipts. Their heights tell a slow or
 * paused shard from one that is busy with a queue.
 */
final class CheckpointIntervals {
    private record Interval(long endMillis, long lengthMillis) {}

    /** Each interval is later and shorter than the one before it. */
    private final Deque<Interval> longest = new ArrayDeque<>();

    private long height;

    /** Returns the height of the last recorded checkpoint, or 0. */
    long getHeight() {
        return height;
    }

    /** Returns the mean interval up to {@code newHeight}, which exceeds {@link #getHeight}. The oldest bundle was signed at {@code signedMillis}. */
    long recordCheckpoint(long newHeight, long signedMillis, long nowMillis) {
        long startMillis = longest.isEmpty()
                ? nowMillis
                : Math.max(signedMillis, longest.getLast().endMillis());
        long lengthMillis = (nowMillis - startMillis) / (newHeight - height);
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
