package org.balvane.auditlog.consensus.sync;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/** Derives the hedge delay and the timeout of a request from the newest replies. */
final class ReplyTimes {
    private static final int SAMPLE_COUNT = 9;
    private static final int TIMEOUT_FACTOR = 2;

    /** A reply of {@code byteCount} that took {@code serviceMillis} beyond its peer's round trip. */
    private record Sample(long byteCount, long serviceMillis) {
        static final Sample NONE = new Sample(0, 0);

        /** A small sample shows no rate, so each smallest window beyond its size adds the jitter instead. */
        long computeLateMillis(long replyBytes, long roundTripMillis) {
            double sizeRatio = Math.max(1, (double) replyBytes / Math.max(byteCount, RequestWindow.MIN_BYTES));
            double scaledMillis = serviceMillis * (byteCount < RequestWindow.MIN_BYTES ? 1 : sizeRatio);
            return (long) (RequestWindow.DELAY_TOLERANCE * (roundTripMillis + scaledMillis)
                    + RequestWindow.JITTER_MILLIS * sizeRatio);
        }
    }

    /** The newest samples of one size class. */
    private static final class Samples {
        final Deque<Sample> newest = new ArrayDeque<>();
        Sample fastest = Sample.NONE;
        Sample median = Sample.NONE;

        void add(Sample sample) {
            newest.add(sample);
            if (newest.size() > SAMPLE_COUNT) {
                newest.removeFirst();
            }
            List<Sample> sorted = newest.stream()
                    .sorted(Comparator.comparingLong(Sample::serviceMillis))
                    .toList();
            fastest = sorted.getFirst();
            median = sorted.get((sorted.size() - 1) / 2);
        }
    }

    private Samples all = new Samples();

    /** Kept apart, because a run of empty blocks would otherwise erase the measured rate. */
    private Samples large = new Samples();

    void recordReply(long byteCount, long serviceMillis) {
        Sample sample = new Sample(byteCount, serviceMillis);
        all.add(sample);
        if (byteCount >= RequestWindow.MIN_BYTES) {
            large.add(sample);
        }
    }

    boolean hasLargeSample() {
        return !large.newest.isEmpty();
    }

    void clear() {
        if (!all.newest.isEmpty()) {
            all = new Samples();
            large = new Samples();
        }
    }

    /** A needless hedge of a small reply costs little, so it follows the fastest sample, which reacts soonest. */
    long getHedgeDelayMillis(long replyBytes, long roundTripMillis) {
        return (replyBytes < RequestWindow.MIN_BYTES ? all.fastest : getMedian(replyBytes))
                .computeLateMillis(replyBytes, roundTripMillis);
    }

    /** Follows the median, which slow peers raise only if they get half of the requests. */
    long getTimeoutMillis(long replyBytes, long roundTripMillis) {
        return TIMEOUT_FACTOR * getMedian(replyBytes).computeLateMillis(replyBytes, roundTripMillis);
    }

    private Sample getMedian(long replyBytes) {
        return replyBytes < RequestWindow.MIN_BYTES || large.newest.isEmpty() ? all.median : large.median;
    }
}
