package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.runtime.Context;

/**
 * Measures the loop delay: how long an event waits for this node's thread, and that thread for a processor. Its samples
 * are the delays of the ticks. Unlike the time of a block, it depends on neither the network nor the disk.
 */
final class LoopDelayMeter {
    private static final double SAMPLE_WEIGHT = 1.0 / 16;

    private long dueMillis = Long.MAX_VALUE;
    private double averageMillis;

    void recordTick(long nowMillis) {
        // The limit keeps a single pause from counting as saturation.
        averageMillis +=
                SAMPLE_WEIGHT * ((double) Math.clamp(nowMillis - dueMillis, 0, Context.TICK_MILLIS) - averageMillis);
        dueMillis = nowMillis + Context.TICK_MILLIS;
    }

    int getDelayMicros() {
        return (int) (1000 * averageMillis);
    }
}
