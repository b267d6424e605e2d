package org.balvane.auditlog.consensus.congestion;

import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.PathSample;
import org.balvane.auditlog.consensus.runtime.Context;
import org.jspecify.annotations.Nullable;

/**
 * Sets the rate at which this node sends (journal/congestion-control.md). It acts once per round, the time that the
 * quorum takes to report on a change. There is no limit until delay or loss shows congestion. The rate then falls below
 * the measured delivery rate until the queue has drained, and rises in steps that grow while no queue forms.
 */
public final class CongestionController {
    /** The rate, in bytes per millisecond, of a node that has met no congestion. */
    public static final long UNLIMITED_RATE = Integer.MAX_VALUE;

    /** The queue that counts as congestion without a known bottleneck. */
    public static final int QUEUE_THRESHOLD_MILLIS = PathSample.MAX_JITTER_MILLIS;

    private static final int BOTTLENECK_QUEUE_THRESHOLD_MILLIS = QUEUE_THRESHOLD_MILLIS * 2 / 5;

    /** The highest rate of random loss for which the shard is designed. */
    public static final double LOSS_THRESHOLD = 0.05;

    /** The share by which the rate stays below the capacity after congestion, and by which a probe may exceed it. */
    static final double HEADROOM = 0.1;

    /** The factor by which a step exceeds the previous one, and by which one round may lower the known capacity. */
    private static final double GAIN = 1.25;

    /** A node may always send this many packets per round trip, as a few new TCP connections would. */
    private static final int MIN_WINDOW_PACKET_COUNT = 32;

    /** Two packets per tick. With smaller steps, a shard that lost its share of a common link needs over 10 s to regain it. */
    private static final double MIN_STEP = 2.0 * Message.PACKET_BYTES / Context.TICK_MILLIS;

    /** After this many rounds without congestion, the known capacity is out of date. */
    private static final int MEMORY_ROUND_COUNT = 32;

    /** The longest queue in which a node competes with another flow. Behind a longer one, a leader has to hand over. */
    private static final long MAX_COMPETING_QUEUE_MILLIS = 3 * Context.TICK_MILLIS;

    private record Limits(
            double rate,
            double capacity,
            double congestedRate,
            double reservedRate,
            double step,
            double clearRoundCount) {}

    private final CongestionSignal queueSignal = new CongestionSignal(QUEUE_THRESHOLD_MILLIS);
    private final CongestionSignal lossSignal = new CongestionSignal(LOSS_THRESHOLD);
    private final RandomLossDetector randomLoss = new RandomLossDetector();

    /** The state before the decrease with which {@link #randomLoss} began its test. */
    private @Nullable Limits limitsBeforeCongestion;

    /** Whether loss caused that decrease, with no bottleneck known and at a rate near the earlier deliveries. */
    private boolean isFirstSignLoss;

    private double rate = UNLIMITED_RATE;
    private double sendRate;
    private double peakRate;

    /** Follows {@link #sendRate} up at once and down over several rounds, because a full window pauses the leader. */
    private double usedRate;

    /** The delivery rate at the last congestion, or a higher one since then. */
    private double capacity;

    /** The capacity in the first of consecutive congested rounds. */
    private double initialCapacity;

    /** The send rate of the last congested round. Deliveries above it show that the limit has moved. */
    private double congestedRate;

    /** Whether loss or a second congestion has shown that the first one was no pause or burst. */
    private boolean isCapacityConfirmed;

    /**
     * Half of the highest delivery rate at this bottleneck, less what overloads have disproved. A flow that reacts only
     * to loss keeps a queue however little this node sends, so a delay alone does not lower the rate below it.
     */
    private double reservedRate;

    /** Up to this rate, a queue that another flow keeps is no congestion, and only loss is. */
    private long competitiveRate;

    /** Whether a queue has outlasted a decrease that would have drained this node's own bytes, and has not emptied since. */
    private boolean hasCompetingFlow;

    /** The consecutive rounds without loss in which a queue stood although this node had halved its rate. */
    private int standingQueueRoundCount;

    private long previousQueueMillis;

    /** Whether a decrease left a long delay exactly as it was, which no queue of this node's bytes would. */
    private boolean isDelayConstant;

    /** Decaying sums over the rounds without a known bottleneck, in which loss is random. */
    private double randomPacketCount;

    private double randomLossCount;

    /** The most paths from which a sample of those sums has selected the best. */
    private int maxPathCount;

    private double step;
    private boolean isCongested;

    /** The rounds since the last congestion. Those in which its peers limit this node count for less. */
    private double clearRoundCount = MEMORY_ROUND_COUNT;

    /** Returns the pacing rate in bytes per millisecond. */
    public long getRate() {
        return (long) Math.ceil(rate);
    }

    /** Returns the rate of loss above {@link #LOSS_THRESHOLD} that does not depend on the send rate, or 0. */
    double getRandomLossRate() {
        return randomLoss.getLossRate();
    }

    /**
     * Returns whether there was congestion recently, and the last rounds used most of the pacing rate. Congestion that
     * lasts while this node sends little has another cause. New loss counts once it has proved not to be random,
     * because saturation lowers the parity and moves messages to TCP.
     */
    public boolean isSaturated() {
        return isCapacityKnown()
                && !(isFirstSignLoss && randomLoss.isTesting())
                && !isDelayConstant
                && 2 * (isCongested ? sendRate : usedRate) > rate;
    }

    /**
     * Takes the number of paths from which samples select the best. With far fewer, they show more of the same random loss,
     * which would pass for congestion at any rate.
     */
    void setPathCount(int pathCount) {
        if (4 * pathCount < 3 * maxPathCount) {
            randomPacketCount = 0;
            randomLossCount = 0;
            maxPathCount = 0;
        }
        maxPathCount = Math.max(maxPathCount, pathCount);
    }

    void setCompetitiveRate(long newCompetitiveRate) {
        competitiveRate = newCompetitiveRate;
    }

    /** Returns whether a recent tick exceeded twice what the paths have delivered, plus the least window. */
    boolean isRateUnproven(double roundPeakRate) {
        return Math.max(roundPeakRate, peakRate)
                > 2 * capacity + (double) MIN_WINDOW_PACKET_COUNT * Message.PACKET_BYTES / Context.TICK_MILLIS;
    }

    /** Returns whether one path with these figures would count as congested. */
    public boolean isCongested(PathSample sample) {
        return sample.queueMillis() > queueSignal.getThreshold()
                || getSignificantLossRate(sample) > lossSignal.getThreshold();
    }

    /**
     * Ends a round of {@code roundMillis} in which this node sent {@code sentBytes}, at up to {@code roundPeakRate} in one
     * tick. Returns whether the rate fell.
     */
    public boolean finishRound(
            long roundMillis, long sentBytes, double roundPeakRate, PathSample rawSample, boolean arePeersSaturated) {
        if (randomLoss.recordRound(rawSample, (double) sentBytes / roundMillis)) {
            undoDecreases();
        }
        PathSample sample = randomLoss.subtractRandomLoss(rawSample);
        // A sample reports on this round and, except after a decrease, on the previous one.
        double sampledSendRate = Math.max(sendRate, (double) sentBytes / roundMillis);
        double sampledPeakRate = Math.max(isCongested ? 0 : peakRate, roundPeakRate);
        double deliveredShare =
                Math.min(1, sample.deliveryRate() / Math.max(1, Math.min(sendRate, (double) sentBytes / roundMillis)));
        sendRate = (double) sentBytes / roundMillis;
        peakRate = roundPeakRate;
        usedRate = Math.max(sendRate, sendRate + (usedRate - sendRate) / GAIN);
        long queueGrowthMillis = sample.queueMillis() - previousQueueMillis;
        previousQueueMillis = sample.queueMillis();
        isDelayConstant = isCongested
                && sample.queueMillis() > 2 * Context.TICK_MILLIS
                && Math.abs(queueGrowthMillis) <= 1
                && getSignificantLossRate(sample) <= lossSignal.getThreshold();
        updateThresholds(sample, isCapacityKnown() || arePeersSaturated);

        double packetRate = (double) Message.PACKET_BYTES / (double) (sample.roundTripMillis() + Context.TICK_MILLIS);
        Set<CongestionSignal.Verdict> verdicts =
                EnumSet.of(judgeQueue(sample), lossSignal.update(getSignificantLossRate(sample)));
        // A short queue of this node's bytes would have drained in a long round in which it nearly stopped sending.
        boolean isDelayUnrelated = !isCapacityKnown()
                && 4 * sendRate < sampledSendRate
                && 4 * sample.queueMillis() < roundMillis
                && getSignificantLossRate(sample) <= lossSignal.getThreshold();
        if (verdicts.contains(CongestionSignal.Verdict.CONGESTED)
                && !isDelayUnrelated
                && sampledSendRate > MIN_WINDOW_PACKET_COUNT * packetRate) {
            // Saturated peers fill each other's downlinks, so their loss outlasts any one sender's decrease.
            if (!isCongested && !arePeersSaturated && randomLoss.startTest(sample)) {
                limitsBeforeCongestion = new Limits(rate, capacity, congestedRate, reservedRate, step, clearRoundCount);
                isFirstSignLoss = !isCapacityKnown()
                        && sampledSendRate < GAIN * capacity
                        && getSignificantLossRate(sample) > LOSS_THRESHOLD / 2;
            }
            // After a decrease the sample covers only this round, and an idle one shows nothing of the capacity.
            if (!isCongested || sendRate > MIN_WINDOW_PACKET_COUNT * packetRate) {
                lowerCapacity(
                        sample,
                        sampledPeakRate,
                        isCapacityKnown()
                                ? computeMinCapacity(sample, sampledPeakRate, roundMillis, queueGrowthMillis)
                                : computeMinFirstCapacity(sample, sampledPeakRate));
            }
            if (getSignificantLossRate(sample) > lossSignal.getThreshold() || 2 * queueGrowthMillis > roundMillis) {
                reservedRate = Math.min(reservedRate, capacity);
            }
            capacity = Math.max(capacity, reservedRate);
            decreaseRate(roundMillis, sample, packetRate);
            return true;
        }
        // The least rate rises again when the round trip shortens.
        rate = Math.max(rate, MIN_WINDOW_PACKET_COUNT * packetRate);
        clearRoundCount += arePeersSaturated ? 0.25 : 1;
        if (isCongested) {
            isCongested = false;
            if (verdicts.contains(CongestionSignal.Verdict.EXTERNAL)) {
                // The decreases found no bottleneck, but an unlimited rate would flood one that the other cause hides.
                capacity = initialCapacity;
                step = capacity * HEADROOM;
                clearRoundCount = MEMORY_ROUND_COUNT;
            } else if (isCompeting()) {
                // Like TCP, it keeps half of its rate however many packets the other flow's overshoot has displaced.
                capacity = Math.max(capacity, initialCapacity / 2);
            }
            rate = Math.max(rate, capacity * (1 - HEADROOM));
        } else {
            increaseRate(sample, peakRate * deliveredShare, packetRate);
        }
        return false;
    }

    private void undoDecreases() {
        Limits limits = Objects.requireNonNull(limitsBeforeCongestion);
        rate = limits.rate();
        capacity = limits.capacity();
        congestedRate = limits.congestedRate();
        reservedRate = limits.reservedRate();
        step = limits.step();
        clearRoundCount = limits.clearRoundCount();
        isCongested = false;
    }

    /** A flow that reacts only to loss takes whatever a decrease frees (journal/leader-yields-its-link-to-a-tcp-flow.md). */
    private CongestionSignal.Verdict judgeQueue(PathSample sample) {
        CongestionSignal.Verdict verdict = queueSignal.update((double) sample.queueMillis());
        boolean hasQueue = sample.queueMillis() > BOTTLENECK_QUEUE_THRESHOLD_MILLIS
                && sample.queueMillis() <= MAX_COMPETING_QUEUE_MILLIS;
        boolean isStanding = hasQueue
                && rate <= Math.max(reservedRate, isCongested ? initialCapacity / 2 : 0)
                && getSignificantLossRate(sample) <= lossSignal.getThreshold();
        standingQueueRoundCount = isStanding ? standingQueueRoundCount + 1 : 0;
        hasCompetingFlow = hasQueue
                && (hasCompetingFlow || standingQueueRoundCount > 1 || verdict == CongestionSignal.Verdict.EXTERNAL);
        return isCompeting() ? CongestionSignal.Verdict.CLEAR : verdict;
    }

    private boolean isCompeting() {
        return hasCompetingFlow && rate < competitiveRate;
    }

    private boolean isCapacityKnown() {
        return clearRoundCount < MEMORY_ROUND_COUNT;
    }

    /** A shallow buffer overflows before either default threshold is reached, so a known bottleneck has lower ones. */
    private void updateThresholds(PathSample sample, boolean hasBottleneck) {
        if (!hasBottleneck && !isCongested(sample)) {
            randomPacketCount += (double) sample.packetCount() - randomPacketCount / MEMORY_ROUND_COUNT;
            randomLossCount += sample.lossRate() * (double) sample.packetCount() - randomLossCount / MEMORY_ROUND_COUNT;
        }
        queueSignal.setMinThreshold(hasBottleneck ? BOTTLENECK_QUEUE_THRESHOLD_MILLIS : QUEUE_THRESHOLD_MILLIS);
        lossSignal.setMinThreshold(hasBottleneck ? computeBottleneckLossThreshold() : LOSS_THRESHOLD);
    }

    /** Samples cover the best paths, and so understate the random loss while they have few packets. */
    private double computeBottleneckLossThreshold() {
        return randomPacketCount > 0
                ? Math.min(LOSS_THRESHOLD, 2 * randomLossCount / randomPacketCount + LOSS_THRESHOLD / 5)
                : LOSS_THRESHOLD;
    }

    /** Three standard deviations keep a few random losses among few packets from counting. */
    private double getSignificantLossRate(PathSample sample) {
        double variance = Math.min(LOSS_THRESHOLD, lossSignal.getThreshold()) / Math.max(1, sample.packetCount());
        return Math.max(0, sample.lossRate() - 3 * Math.sqrt(variance));
    }

    /** The smaller of two senders on one link takes the relatively larger step, so their rates converge. */
    private double computeSmallStep(double packetRate) {
        return Math.max(MIN_STEP, Math.sqrt(rate * packetRate) / 3);
    }

    private void increaseRate(PathSample sample, double testedRate, double packetRate) {
        capacity = Math.max(capacity, (capacity + Math.min(sample.deliveryRate(), rate)) / 2);
        if (isCapacityKnown()) {
            reservedRate = Math.max(reservedRate, Math.min(sample.deliveryRate(), rate) / 2);
        } else if (sample.queueMillis() <= QUEUE_THRESHOLD_MILLIS) {
            reservedRate = 0;
        }
        boolean hasCapacityGrown = capacity > congestedRate * (1 + HEADROOM);
        if (isCapacityKnown() && !hasCapacityGrown && 3 * sample.queueMillis() > queueSignal.getThreshold()) {
            step = computeSmallStep(packetRate);
        }
        // A rate that no burst has used is untested, and would overflow the buffer when the load returns.
        // Bytes that wait in a TCP socket delay no heartbeat, so only the delivered share of a burst counts.
        double maxRate = isCapacityKnown()
                ? Math.max(capacity, testedRate) * (hasCapacityGrown ? GAIN : 1 + HEADROOM)
                : UNLIMITED_RATE;
        if (rate < maxRate) {
            rate = Math.min(rate + step, Math.min(maxRate, UNLIMITED_RATE));
            step = Math.min(step * (hasCapacityGrown ? 2 : GAIN), rate * (GAIN - 1));
        }
    }

    /** The delivery rate understates the capacity if this node was idle in part of the sample, so it has a lower bound. */
    private void lowerCapacity(PathSample sample, double sampledPeakRate, double minCapacity) {
        capacity = Math.min(isCongested ? capacity : rate, Math.max(sample.deliveryRate(), minCapacity));
        congestedRate = Math.max(capacity, Math.min(rate, sampledPeakRate));
    }

    /** Returns the rate at which the busiest tick's bytes left the queue, up to the earlier deliveries. */
    private double computeMinFirstCapacity(PathSample sample, double sampledPeakRate) {
        // A short queue may be another sender's, at the receivers.
        long queueMillis = sample.queueMillis() > QUEUE_THRESHOLD_MILLIS ? sample.queueMillis() : 0;
        double burstRate = sampledPeakRate
                * (1 - sample.lossRate())
                * Context.TICK_MILLIS
                / (double) (Context.TICK_MILLIS + queueMillis);
        // A pause explains a delay, but loss shows that the earlier deliveries no longer fit.
        boolean isLossy = getSignificantLossRate(sample) > computeBottleneckLossThreshold();
        return Math.min(isLossy ? capacity * (1 - sample.lossRate()) / GAIN : capacity, burstRate);
    }

    /** Returns a little less than the known capacity, without the share of the round's bytes that were lost or queued. */
    private double computeMinCapacity(
            PathSample sample, double sampledPeakRate, long roundMillis, long queueGrowthMillis) {
        double lossRate = getSignificantLossRate(sample);
        double busyMillis = Math.max(Context.TICK_MILLIS, (double) roundMillis * sendRate / Math.max(1, peakRate));
        double carriedShare = (1 - lossRate)
                * busyMillis
                / (busyMillis + (double) Math.max(0, queueGrowthMillis - QUEUE_THRESHOLD_MILLIS));
        // A full window keeps the send rate far below the capacity of a link that has just narrowed.
        boolean isOverloaded = lossRate > LOSS_THRESHOLD
                || queueGrowthMillis > (isCongested ? queueSignal.getThreshold() : QUEUE_THRESHOLD_MILLIS);
        double offeredRate = Math.min(isCongested ? capacity : rate, isOverloaded ? sampledPeakRate : capacity);
        return Math.min(capacity, offeredRate)
                * carriedShare
                / (isCongested || lossRate > lossSignal.getThreshold() ? GAIN : 1 + HEADROOM);
    }

    private void decreaseRate(long roundMillis, PathSample sample, double packetRate) {
        if (isCongested) {
            isCapacityConfirmed |= getSignificantLossRate(sample) > lossSignal.getThreshold();
        } else {
            isCongested = true;
            initialCapacity = capacity;
            isCapacityConfirmed = isCapacityKnown();
        }
        rate = Math.max(
                MIN_WINDOW_PACKET_COUNT * packetRate,
                capacity * (1 - Math.clamp(sample.queueMillis() / (2.0 * roundMillis), HEADROOM, 0.5)));
        step = isCapacityConfirmed ? computeSmallStep(packetRate) : rate * HEADROOM;
        clearRoundCount = 0;
    }
}
