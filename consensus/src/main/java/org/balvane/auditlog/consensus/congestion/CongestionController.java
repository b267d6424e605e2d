package org.balvane.auditlog.consensus.congestion;

import java.util.EnumSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.PathSample;
import org.balvane.auditlog.consensus.runtime.Context;

/**
 * Sets the rate at which this node sends (journal/congestion-control.md). It acts once per round, the time that the
 * quorum takes to report on a change. There is no limit until delay or loss shows congestion. The rate then falls below
 * the measured delivery rate until the queue has drained, crosses it in small steps, and probes beyond in growing ones.
 */
public final class CongestionController {
    /** The rate, in bytes per millisecond, of a node that has met no congestion. */
    public static final long UNLIMITED_RATE = Integer.MAX_VALUE;

    /** More than the jitter of a path and a host that have capacity to spare. A known bottleneck gets two thirds of it. */
    private static final double QUEUE_THRESHOLD_MILLIS = 25;

    /** The highest rate of random loss for which the shard is designed. */
    private static final double LOSS_THRESHOLD = 0.05;

    /** The share by which the rate stays below the capacity after congestion, and by which a probe may exceed it. */
    private static final double HEADROOM = 0.1;

    /** The factor by which a step beyond the known capacity exceeds the previous one. */
    private static final double PROBE_GAIN = 1.25;

    /** A node may always send this many packets per round trip, as a few new TCP connections would. */
    private static final int MIN_WINDOW_PACKET_COUNT = 32;

    /** After this many rounds without congestion, the known capacity is out of date. */
    private static final int MEMORY_ROUND_COUNT = 32;

    private final CongestionSignal queueSignal = new CongestionSignal(QUEUE_THRESHOLD_MILLIS);
    private final CongestionSignal lossSignal = new CongestionSignal(LOSS_THRESHOLD);
    private double rate = UNLIMITED_RATE;
    private double rateBeforeCongestion = UNLIMITED_RATE;
    private double sendRate;

    /** The delivery rate at the last congestion, or a higher one since then. */
    private double capacity;

    /** Above this rate, the limit that caused the last congestion has moved. */
    private double plateauRate;

    private double step;
    private boolean isCongested;

    /** The rounds since the last congestion. Those in which its peers limit this node count for less. */
    private double clearRoundCount = MEMORY_ROUND_COUNT;

    /** Returns the pacing rate in bytes per millisecond. */
    public long getRate() {
        return (long) Math.ceil(rate);
    }

    /** Returns whether there was congestion recently, and the last round used most of the pacing rate. */
    public boolean isSaturated() {
        return isCapacityKnown() && 2 * sendRate > rate;
    }

    /** Returns whether one path with these figures would count as congested. */
    public boolean isCongested(PathSample sample) {
        return sample.queueMillis() > queueSignal.getThreshold()
                || getSignificantLossRate(sample) > lossSignal.getThreshold();
    }

    /**
     * Ends a round of {@code roundMillis} in which this node sent {@code sentBytes}, at up to {@code peakRate}. Returns
     * whether the rate fell.
     */
    public boolean finishRound(
            long roundMillis, long sentBytes, double peakRate, PathSample sample, boolean arePeersSaturated) {
        double packetRate = (double) Message.PACKET_BYTES / (double) (sample.roundTripMillis() + Context.TICK_MILLIS);
        double previousSendRate = sendRate;
        sendRate = (double) sentBytes / roundMillis;
        queueSignal.setMinThreshold(isCapacityKnown() ? QUEUE_THRESHOLD_MILLIS * 2 / 3 : QUEUE_THRESHOLD_MILLIS);
        Set<CongestionSignal.Verdict> verdicts = EnumSet.of(
                queueSignal.update((double) sample.queueMillis()), lossSignal.update(getSignificantLossRate(sample)));
        if (verdicts.contains(CongestionSignal.Verdict.CONGESTED)
                && Math.max(sendRate, previousSendRate) > MIN_WINDOW_PACKET_COUNT * packetRate) {
            decreaseRate(roundMillis, sample, packetRate);
            return true;
        }
        // The least rate rises again when the round trip shortens.
        rate = Math.max(rate, MIN_WINDOW_PACKET_COUNT * packetRate);
        clearRoundCount += arePeersSaturated ? 0.25 : 1;
        if (isCongested) {
            isCongested = false;
            rate = Math.max(
                    rate,
                    verdicts.contains(CongestionSignal.Verdict.EXTERNAL)
                            ? rateBeforeCongestion
                            : capacity * (1 - HEADROOM));
        } else {
            increaseRate(peakRate, sample, packetRate);
        }
        return false;
    }

    private boolean isCapacityKnown() {
        return clearRoundCount < MEMORY_ROUND_COUNT;
    }

    /** Three standard deviations keep a few random losses among few packets from counting. */
    private static double getSignificantLossRate(PathSample sample) {
        return Math.max(0, sample.lossRate() - 3 * Math.sqrt(LOSS_THRESHOLD / Math.max(1, sample.packetCount())));
    }

    /** The smaller of two senders on one link takes the relatively larger step, so their rates converge. */
    private double computeSmallStep(double packetRate) {
        return Math.sqrt(rate * packetRate) / 3;
    }

    private void increaseRate(double peakRate, PathSample sample, double packetRate) {
        capacity = Math.max(capacity, (capacity + Math.min(sample.deliveryRate(), rate)) / 2);
        if (isCapacityKnown() && 3 * sample.queueMillis() > queueSignal.getThreshold()) {
            step = computeSmallStep(packetRate);
        }
        // A rate that no burst has used is untested, and would overflow the buffer when the load returns.
        double maxRate = isCapacityKnown() ? Math.max(capacity, peakRate) * (1 + HEADROOM) : UNLIMITED_RATE;
        if (rate < maxRate) {
            rate = Math.min(rate + step, Math.min(maxRate, UNLIMITED_RATE));
            if (rate >= plateauRate) {
                step = Math.min(step * PROBE_GAIN, rate * (PROBE_GAIN - 1));
            }
        }
    }

    private void decreaseRate(long roundMillis, PathSample sample, double packetRate) {
        // A sample understates the capacity if this node had little to send. Most congestion follows a probe, and the
        // capacity from before it still holds, unless the congestion persists or much is lost.
        double knownCapacity = !isCapacityKnown()
                ? 0
                : queueSignal.isPersistent()
                        ? capacity / 2
                        : capacity * (1 - Math.max(0, sample.lossRate() - LOSS_THRESHOLD));
        capacity = Math.min(isCongested ? capacity : rate, Math.max(sample.deliveryRate(), knownCapacity));
        if (!isCongested) {
            isCongested = true;
            rateBeforeCongestion = rate;
        }
        rate = Math.max(
                MIN_WINDOW_PACKET_COUNT * packetRate,
                capacity * (1 - Math.clamp(sample.queueMillis() / (2.0 * roundMillis), HEADROOM, 0.5)));
        // A single congestion may be a pause or a burst, so its capacity is crossed in large steps.
        step = isCapacityKnown() ? computeSmallStep(packetRate) : rate * HEADROOM;
        plateauRate = capacity * (1 + HEADROOM);
        clearRoundCount = 0;
    }
}
