package org.balvane.auditlog.consensus.congestion;

import java.util.EnumSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.PathSample;
import org.balvane.auditlog.consensus.runtime.Context;

/**
 * Sets the rate at which this node sends (journal/congestion-control.md). It acts once per round, the time that the
 * quorum takes to report on a change. There is no limit until delay or loss shows congestion. The rate then falls below
 * the measured delivery rate until the queue has drained, returns to just below it, and probes upwards in growing steps.
 */
public final class CongestionController {
    /** The rate, in bytes per millisecond, of a node that has met no congestion. */
    public static final long UNLIMITED_RATE = Integer.MAX_VALUE;

    /** More than the jitter of a path and a host that have capacity to spare. */
    private static final double MIN_QUEUE_THRESHOLD_MILLIS = 25;

    /** The highest rate of random loss for which the shard is designed. */
    private static final double MIN_LOSS_THRESHOLD = 0.05;

    /** The share of the delivery rate that is left unused after congestion. */
    private static final double HEADROOM = 0.05;

    private static final double STEP_GROWTH = 1.25;

    /** A node may always send this many packets per round trip, as a few new TCP connections would. */
    private static final int MIN_WINDOW_PACKET_COUNT = 32;

    /** A limit that has gone unused for this many rounds is out of date, and is lifted. */
    private static final int MEMORY_ROUND_COUNT = 24;

    private final CongestionSignal queueSignal = new CongestionSignal(MIN_QUEUE_THRESHOLD_MILLIS);
    private final CongestionSignal lossSignal = new CongestionSignal(MIN_LOSS_THRESHOLD);
    private double rate = UNLIMITED_RATE;
    private double rateBeforeCongestion = UNLIMITED_RATE;
    private double sendRate;
    private double deliveryRate;
    private double step;
    private boolean isCongested;
    private int unusedRoundCount;

    /** Returns the pacing rate in bytes per millisecond. */
    public long getRate() {
        return (long) Math.ceil(rate);
    }

    /** Returns whether the last round used over half of the pacing rate. */
    public boolean isLimiting() {
        return 2 * sendRate > rate;
    }

    public long getQueueThresholdMillis() {
        return (long) queueSignal.getThreshold();
    }

    /** Ends a round of {@code roundMillis} in which this node sent {@code sentBytes}. Returns whether it was congested. */
    public boolean finishRound(long roundMillis, long sentBytes, PathSample sample) {
        double minRate = (double) MIN_WINDOW_PACKET_COUNT
                * Message.PACKET_BYTES
                / (double) (sample.roundTripMillis() + Context.TICK_MILLIS);
        double previousSendRate = sendRate;
        sendRate = (double) sentBytes / roundMillis;
        // Three standard deviations keep a few random losses among few messages from counting.
        double lossRate = sample.lossRate() - 3 * Math.sqrt(MIN_LOSS_THRESHOLD / Math.max(1, sample.messageCount()));
        Set<CongestionSignal.Verdict> verdicts =
                EnumSet.of(queueSignal.update((double) sample.queueMillis()), lossSignal.update(Math.max(0, lossRate)));
        if (verdicts.contains(CongestionSignal.Verdict.CONGESTED) && Math.max(sendRate, previousSendRate) > minRate) {
            decreaseRate(roundMillis, sample, minRate);
            return true;
        }
        unusedRoundCount = isLimiting() ? 0 : unusedRoundCount + 1;
        if (isCongested) {
            isCongested = false;
            rate = Math.max(
                    rate,
                    verdicts.contains(CongestionSignal.Verdict.EXTERNAL)
                            ? rateBeforeCongestion
                            : deliveryRate * (1 - HEADROOM));
        } else if (isLimiting()) {
            deliveryRate += (Math.min(sample.deliveryRate(), rate) - deliveryRate) / 2;
            rate = Math.min(rate + step, UNLIMITED_RATE);
            step = Math.min(step * STEP_GROWTH, rate * (STEP_GROWTH - 1));
        } else if (unusedRoundCount == MEMORY_ROUND_COUNT) {
            rate = UNLIMITED_RATE;
            deliveryRate = 0;
        }
        return false;
    }

    private void decreaseRate(long roundMillis, PathSample sample, double minRate) {
        // Most congestion follows a probe, and the delivery rate before it still holds. If it persists, the capacity
        // has fallen.
        deliveryRate =
                Math.min(rate, Math.max(sample.deliveryRate(), isCongested ? deliveryRate * 3 / 4 : deliveryRate));
        if (!isCongested) {
            isCongested = true;
            rateBeforeCongestion = rate;
        }
        unusedRoundCount = 0;
        rate = Math.max(
                minRate, deliveryRate * (1 - Math.clamp(sample.queueMillis() / (2.0 * roundMillis), HEADROOM, 0.5)));
        // The smaller of two senders on one link takes the relatively larger step, so their rates converge.
        step = Math.sqrt(rate * minRate / MIN_WINDOW_PACKET_COUNT) / 3;
    }
}
