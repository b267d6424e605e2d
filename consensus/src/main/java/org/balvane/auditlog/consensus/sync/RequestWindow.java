package org.balvane.auditlog.consensus.sync;

/**
 * The bytes that may be on request. Each reply scales its own share of the window by its target time over its actual
 * time, so after one round the window is the delivery rate times the target time. The target follows the least reply
 * time, which no queue can raise (journal/state-sync.md).
 */
final class RequestWindow {
    /** The initial and smallest window. Below this size, a reply's length has little effect on its time. */
    static final long MIN_BYTES = 64 * 1024;

    /** Covers the scheduling of threads and disk reads, which does not shrink with the round trip. */
    static final long JITTER_MILLIS = 20;

    /** A reply is late when it takes this multiple of the expected time, plus the jitter. */
    static final double DELAY_TOLERANCE = 1.5;

    private double windowBytes = MIN_BYTES;

    /** The least time of a reply beyond its peer's round trip. */
    private long leastServiceMillis = Long.MAX_VALUE;

    private double leastMillisPerByte = Double.MAX_VALUE;

    static long computeLateMillis(long expectedMillis) {
        return (long) (DELAY_TOLERANCE * expectedMillis) + JITTER_MILLIS;
    }

    long getBytes() {
        return (long) windowBytes;
    }

    /**
     * Adapts the window to one reply.
     *
     * @param roundTripMillis the least round trip to the reply's sender
     * @param precedingBytes the bytes that were on request when this reply was requested
     * @param isLimiting whether requests are waiting for the window; otherwise a larger one would be untested
     * @param hasSpareCapacity whether this node receives without a queue and could ask more peers. A late reply then shows
     *     only a slow connection, such as one that is new or lost packets, and more connections are the remedy
     */
    void recordReply(
            long byteCount,
            long replyMillis,
            long roundTripMillis,
            long precedingBytes,
            boolean isLimiting,
            boolean hasSpareCapacity) {
        long serviceMillis = Math.max(0, replyMillis - roundTripMillis);
        double millisPerByte = (double) replyMillis / byteCount;
        // Such a reply waited behind no other, so if it is slow, the path has become slower.
        boolean isNewBaseline = hasSpareCapacity || (windowBytes <= MIN_BYTES && precedingBytes < MIN_BYTES);
        leastServiceMillis = isNewBaseline ? serviceMillis : Math.min(leastServiceMillis, serviceMillis);
        leastMillisPerByte = isNewBaseline ? millisPerByte : Math.min(leastMillisPerByte, millisPerByte);

        double leastMillis = Math.max((double) (roundTripMillis + leastServiceMillis), byteCount * leastMillisPerByte);
        double targetMillis = (double) computeLateMillis(Math.round(leastMillis));
        double growth =
                Math.min(hasSpareCapacity ? 1 : targetMillis / Math.max(1, replyMillis) - 1, isLimiting ? 1 : 0);
        windowBytes = Math.max((double) MIN_BYTES, windowBytes + growth * byteCount);
    }

    void raiseTo(long byteCount) {
        windowBytes = Math.max(windowBytes, (double) byteCount);
    }

    /** Returns to the smallest window, after a timeout during which no reply at all arrived. */
    void reset() {
        windowBytes = MIN_BYTES;
    }
}
