package org.balvane.auditlog.transport.datagram;

import java.util.function.LongSupplier;

/** Decides when a receiver sends its {@link Feedback} alone, because no other traffic has carried it. */
public final class FeedbackTimer {
    /** A batch that arrives this long after an unreported one gets feedback, before its sender finds that overdue. */
    static final int MAX_DELAY_MILLIS = 100;

    private static final int MAX_BATCH_COUNT = 16;
    private static final int MAX_BYTES = 128 * 1024;

    /** The last batch before a pause waits this many full ticks, which is the block interval of an idle shard. */
    private static final int MAX_TICK_COUNT = 2;

    private final LongSupplier millisClock;
    private int batchCount;
    private int byteCount;
    private int tickCount;
    private long firstBatchMillis;

    public FeedbackTimer(LongSupplier millisClock) {
        this.millisClock = millisClock;
    }

    /** Notes a received batch of messages, and returns whether feedback is due. */
    public boolean recordBatch(int length) {
        long nowMillis = millisClock.getAsLong();
        if (batchCount++ == 0) {
            firstBatchMillis = nowMillis;
        }
        byteCount += length;
        return batchCount >= MAX_BATCH_COUNT
                || byteCount >= MAX_BYTES
                || nowMillis - firstBatchMillis >= MAX_DELAY_MILLIS;
    }

    /** Advances by one tick, and returns whether feedback is due. */
    public boolean advanceTick() {
        return batchCount > 0 && ++tickCount > MAX_TICK_COUNT;
    }

    public void recordFeedbackSent() {
        batchCount = 0;
        byteCount = 0;
        tickCount = 0;
    }
}
