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
    private static final double QUEUE_THRESHOLD_MILLIS = 25;

    /** The highest rate of random loss for which the shard is designed. */
    private static final double LOSS_THRESHOLD = 0.05;

    /** The share of the capacity that is left unused after congestion. */
    private static final double HEADROOM = 0.05;

    /** The factor by which a step exceeds the previous one, and by which a probe may exceed the known capacity. */
    private static final double PROBE_GAIN = 1.25;

    /** A node may always send this many packets per round trip, as a few new TCP connections would. */
    private static final int MIN_WINDOW_PACKET_COUNT = 32;

    /** After this many rounds without a sign of saturation, the known capacity is out of date. */
    private static final int MEMORY_ROUND_COUNT = 32;

    private final CongestionSignal queueSignal = new CongestionSignal(QUEUE_THRESHOLD_MILLIS);
    private final CongestionSignal lossSignal = new CongestionSignal(LOSS_THRESHOLD);
    private double rate = UNLIMITED_RATE;
    private double rateBeforeCongestion = UNLIMITED_RATE;
    private double sendRate;

    /** The delivery rate in recent rounds that used the pacing rate. */
    private double capacity;

    private double step;
    private boolean isCongested;

    /** Whether the last congestion came while the one before it was still remembered. */
    private boolean isRecurring;

    /** The rounds since the last congestion. Those in which the leader limits this node count for little. */
    private double age = MEMORY_ROUND_COUNT;

    /** Returns the pacing rate in bytes per millisecond. */
    public long getRate() {
        return (long) Math.ceil(rate);
    }

    /** Returns whether probing has led to congestion again, and the last round used most of the pacing rate. */
    public boolean isSaturated() {
        return isRecurring && age < MEMORY_ROUND_COUNT && 2 * sendRate > rate;
    }

    /** Returns whether one path with these figures would count as congested. */
    public boolean isCongested(PathSample sample) {
        return sample.queueMillis() > queueSignal.getThreshold()
                || getSignificantLossRate(sample) > lossSignal.getThreshold();
    }

    /** Ends a round of {@code roundMillis} in which this node sent {@code sentBytes}. Returns whether the rate fell. */
    public boolean finishRound(long roundMillis, long sentBytes, PathSample sample, boolean isLeaderSaturated) {
        double packetRate = (double) Message.PACKET_BYTES / (double) (sample.roundTripMillis() + Context.TICK_MILLIS);
        double previousSendRate = sendRate;
        sendRate = (double) sentBytes / roundMillis;
        double lossRate = getSignificantLossRate(sample);
        if (lossRate > lossSignal.getThreshold()) {
            // A buffer that overflows at this delay must be seen to fill before that.
            queueSignal.setMinThreshold(
                    Math.clamp(sample.queueMillis() / 2.0, 2.0 * Uplink.BURST_MILLIS, QUEUE_THRESHOLD_MILLIS));
        } else if (age >= MEMORY_ROUND_COUNT) {
            queueSignal.setMinThreshold(QUEUE_THRESHOLD_MILLIS);
        }
        Set<CongestionSignal.Verdict> verdicts =
                EnumSet.of(queueSignal.update((double) sample.queueMillis()), lossSignal.update(lossRate));
        if (verdicts.contains(CongestionSignal.Verdict.CONGESTED)
                && Math.max(sendRate, previousSendRate) > MIN_WINDOW_PACKET_COUNT * packetRate) {
            decreaseRate(roundMillis, sample, packetRate);
            return true;
        }
        age += isLeaderSaturated ? 1.0 / MEMORY_ROUND_COUNT : 1;
        if (isCongested) {
            isCongested = false;
            rate = Math.max(
                    rate,
                    verdicts.contains(CongestionSignal.Verdict.EXTERNAL)
                            ? rateBeforeCongestion
                            : capacity * (1 - HEADROOM));
        } else {
            increaseRate(sample.deliveryRate(), Math.min(sendRate, previousSendRate) * PROBE_GAIN > rate);
        }
        return false;
    }

    /** Three standard deviations keep a few random losses among few packets from counting. */
    private static double getSignificantLossRate(PathSample sample) {
        return Math.max(0, sample.lossRate() - 3 * Math.sqrt(LOSS_THRESHOLD / Math.max(1, sample.packetCount())));
    }

    private void increaseRate(double deliveryRate, boolean wasRateUsed) {
        if (wasRateUsed || deliveryRate > capacity) {
            capacity += (Math.min(deliveryRate, rate) - capacity) / 2;
        }
        double maxRate = age < MEMORY_ROUND_COUNT ? capacity * PROBE_GAIN : UNLIMITED_RATE;
        if (rate < maxRate) {
            rate = Math.min(rate + step, Math.min(maxRate, UNLIMITED_RATE));
            step = Math.min(step * PROBE_GAIN, rate * (PROBE_GAIN - 1));
        }
    }

    private void decreaseRate(long roundMillis, PathSample sample, double packetRate) {
        // A sample understates the capacity if this node had little to send. Most congestion follows a probe, and the
        // capacity from before it still holds, unless the congestion persists or much is lost.
        double knownCapacity = age >= MEMORY_ROUND_COUNT
                ? 0
                : queueSignal.isPersistent()
                        ? capacity / 2
                        : capacity * (1 - Math.max(0, sample.lossRate() - LOSS_THRESHOLD));
        capacity = Math.min(isCongested ? capacity : rate, Math.max(sample.deliveryRate(), knownCapacity));
        if (!isCongested) {
            isCongested = true;
            isRecurring = age < MEMORY_ROUND_COUNT;
            rateBeforeCongestion = rate;
        }
        age = 0;
        rate = Math.max(
                MIN_WINDOW_PACKET_COUNT * packetRate,
                capacity * (1 - Math.clamp(sample.queueMillis() / (2.0 * roundMillis), HEADROOM, 0.5)));
        // The smaller of two senders on one link takes the relatively larger step, so their rates converge.
        step = Math.sqrt(rate * packetRate) / 3;
    }
}
