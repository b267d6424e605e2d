package org.balvane.auditlog.transport.datagram;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.balvane.auditlog.transport.Counters;
import org.balvane.auditlog.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The sender's view of a path: what is unacknowledged, how lossy the path is, and whether it may be used. This is a
 * circuit breaker in the sense of RFC 8084: a path that is silent or congested closes, its traffic moves to TCP, and
 * only an acknowledged probe reopens it.
 */
public final class PathMonitor {
    private static final int SILENT_TICKS = 1000 / Endpoint.TICK_MILLIS;
    private static final int PROBE_TICKS = 500 / Endpoint.TICK_MILLIS;
    private static final int MAX_PROBE_TICKS = 4000 / Endpoint.TICK_MILLIS;
    private static final int MIN_HOLD_TICKS = 1000 / Endpoint.TICK_MILLIS;
    private static final int MAX_HOLD_TICKS = 8000 / Endpoint.TICK_MILLIS;
    private static final int MAX_UNACKNOWLEDGED_COUNT = 2048;
    private static final int MAX_PROBE_COUNT = 16;

    /** The chunks of about three blocks at the peak load of 45 members. */
    private static final int RECENT_PACKET_COUNT = 32;

    /** Feedback is overdue this long after a round trip, which leaves TCP time to deliver before a leader is suspected. */
    private static final int OVERDUE_MILLIS = 250;

    /** A pause in sending counts as at most this, since a peer may hold back its feedback on the last batch before one. */
    private static final int MAX_COUNTED_PAUSE_MILLIS = FeedbackTimer.MAX_DELAY_MILLIS;

    /**
     * A batch that the peer must acknowledge.
     *
     * @param fragmentCount the fragments sent up to the last data fragment of this batch, modulo 2^32; the receiver
     *     counts as far on a lossless path
     * @param probeLength the datagram length that this batch tests, or 0
     */
    public record SentBatch(
            int number, int length, int fragmentCount, int probeLength, List<DatagramMessage> reliableMessages) {}

    private final Queue<SentBatch> unacknowledged = new ArrayDeque<>();
    private final LossEstimator lossEstimator = new LossEstimator();
    private final Consumer<DatagramMessage> retransmitter;
    private final Counters counters;
    private final LongSupplier millisClock;
    private long unacknowledgedBytes;
    private long reportedPacketCount;
    private long lostPacketCount;
    private double recentLossRate;
    private int lastSentCount;
    private int lastReceivedCount;

    /** The one batch whose round trip is being measured, and the ticks since it was sent. */
    private @Nullable SentBatch timedBatch;

    private int timedTickCount;

    /** The whole ticks that the last measured round trip took at least, and at least 1. */
    private int roundTripTicks = 1;

    /** The oldest unresolved probe. Only a probe gets feedback at once, so it measures the round trip. */
    private int timedProbeNumber;

    private long timedProbeMillis;
    private long probeRoundTripMillis;

    /** How long the sender has had messages for this path since the last acknowledgement. */
    private long unansweredMillis;

    private long lastActivityMillis;
    private boolean isOpen;
    private int ticksWithoutProgress;
    private int ticksInState;
    private int nextProbeTick;
    private int holdTicks = MIN_HOLD_TICKS;

    public PathMonitor(Consumer<DatagramMessage> retransmitter, Counters counters, LongSupplier millisClock) {
        this.millisClock = millisClock;
        this.retransmitter = retransmitter;
        this.counters = counters;
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Notes that the sender has {@code byteCount} bytes for this path, and returns whether they may use it. */
    public boolean admitBytes(long byteCount, long windowBytes) {
        long nowMillis = millisClock.getAsLong();
        if (!unacknowledged.isEmpty()) {
            unansweredMillis += Math.min(nowMillis - lastActivityMillis, MAX_COUNTED_PAUSE_MILLIS);
        }
        lastActivityMillis = nowMillis;
        return isOpen()
                && !isFeedbackOverdue()
                && unacknowledgedBytes + byteCount <= windowBytes
                && unacknowledged.size() < MAX_UNACKNOWLEDGED_COUNT;
    }

    /**
     * Returns the window for messages with {@code protection}. On a path whose round trip takes several ticks it grows,
     * because TCP would need seconds for the excess. Reliable messages stay in memory, so theirs does not.
     */
    public long getWindowBytes(PeerLimits limits, Protection protection) {
        return protection == Protection.RELIABLE ? limits.reliableWindowBytes() : roundTripTicks * limits.windowBytes();
    }

    public double getLossRate() {
        return lossEstimator.getLossRate();
    }

    /** Returns the loss rate of about the last {@link #RECENT_PACKET_COUNT} packets, bursts included. */
    double getRecentLossRate() {
        return recentLossRate;
    }

    void setSaturated(boolean isSaturated) {
        lossEstimator.setSaturated(isSaturated);
    }

    public void recordBatch(SentBatch batch) {
        unacknowledged.add(batch);
        unacknowledgedBytes += batch.length();
        if (timedProbeNumber == 0 && batch.probeLength() > 0) {
            timedProbeNumber = batch.number();
            timedProbeMillis = millisClock.getAsLong();
        }
        if (timedBatch == null && isOpen) {
            timedBatch = batch;
            timedTickCount = 0;
        }
    }

    public void readFeedback(Feedback feedback) {
        readFeedback(feedback, (_, _) -> {});
    }

    /** Also passes each resolved batch, and whether it was lost, to {@code onOutcome}. */
    void readFeedback(Feedback feedback, BiConsumer<SentBatch, Boolean> onOutcome) {
        SentBatch newest = null;
        while (!unacknowledged.isEmpty() && unacknowledged.element().number() <= feedback.newestBatch()) {
            newest = unacknowledged.remove();
            unacknowledgedBytes -= newest.length();
            if (timedBatch != null && newest.number() >= timedBatch.number()) {
                timedBatch = null;
                roundTripTicks = Math.clamp(timedTickCount - 1L, 1, SILENT_TICKS);
            }
            boolean isLost = !feedback.contains(newest.number());
            lossEstimator.recordBatch(isLost);
            onOutcome.accept(newest, isLost);
            if (isLost) {
                counters.add(Counters.Counter.LOST_BATCHES, newest.probeLength() == 0 ? 1 : 0);
                newest.reliableMessages().forEach(retransmitter);
            } else if (newest.probeLength() > 0 && !isOpen) {
                isOpen = true;
                ticksInState = 0;
            }
        }
        if (newest == null) {
            return;
        }
        ticksWithoutProgress = 0;
        unansweredMillis = 0;
        lastActivityMillis = millisClock.getAsLong();
        if (timedProbeNumber != 0 && timedProbeNumber <= feedback.newestBatch()) {
            if (feedback.contains(timedProbeNumber)) {
                // A peer that was paused answers late once, whereas a longer route keeps causing probes.
                probeRoundTripMillis = Math.min(
                        lastActivityMillis - timedProbeMillis, probeRoundTripMillis + MAX_COUNTED_PAUSE_MILLIS);
            }
            timedProbeNumber = 0;
        }
        if (newest.number() == feedback.newestBatch()) {
            // What was lost while the path was closed says nothing about it now.
            if (newest.probeLength() == 0) {
                int sentCount = newest.fragmentCount() - lastSentCount;
                recordPackets(sentCount, sentCount - (feedback.fragmentCount() - lastReceivedCount));
            }
            lastSentCount = newest.fragmentCount();
            lastReceivedCount = feedback.fragmentCount();
        }
        if (newest.probeLength() > 0) {
            lossEstimator.discardSample();
        } else if (newest.number() == feedback.newestBatch()
                && !lossEstimator.recordCounts(newest.fragmentCount(), feedback.fragmentCount())) {
            tripBreaker(holdTicks);
            holdTicks = Math.min(2 * holdTicks, MAX_HOLD_TICKS);
        }
    }

    /** Advances by one tick, and returns whether to send a probe now. */
    public boolean advanceTick() {
        ticksInState++;
        timedTickCount++;
        if (!isOpen()) {
            if (ticksInState < nextProbeTick) {
                return false;
            }
            // Probes stay acknowledgeable for a few rounds, in case the round trip is longer than their interval.
            while (unacknowledged.size() > MAX_PROBE_COUNT) {
                unacknowledged.remove();
            }
            nextProbeTick = ticksInState + Math.clamp(ticksInState / 16, PROBE_TICKS, MAX_PROBE_TICKS);
            return true;
        }
        if (ticksInState >= MAX_HOLD_TICKS) {
            holdTicks = MIN_HOLD_TICKS;
        }
        ticksWithoutProgress = unacknowledged.isEmpty() ? 0 : ticksWithoutProgress + 1;
        if (ticksWithoutProgress > SILENT_TICKS) {
            tripBreaker(0);
        }
        // The last batch before a pause in the traffic may be lost, and only a later batch reveals that.
        return ticksWithoutProgress > PROBE_TICKS || (isOpen && isFeedbackOverdue());
    }

    /** Closes the path and retransmits its unacknowledged reliable messages. */
    void closePath() {
        isOpen = false;
        timedBatch = null;
        unacknowledgedBytes = 0;
        ticksWithoutProgress = 0;
        for (SentBatch batch = unacknowledged.poll(); batch != null; batch = unacknowledged.poll()) {
            batch.reliableMessages().forEach(retransmitter);
        }
    }

    /** Returns the packets on which the peer has reported. */
    public long getReportedPacketCount() {
        return reportedPacketCount;
    }

    public long getLostPacketCount() {
        return lostPacketCount;
    }

    private void recordPackets(int sentCount, int lostCount) {
        reportedPacketCount += sentCount;
        lostPacketCount += lostCount;
        if (sentCount > 0) {
            double sample = Math.clamp((double) lostCount / sentCount, 0, 1);
            recentLossRate += (sample - recentLossRate) * sentCount / (sentCount + RECENT_PACKET_COUNT);
        }
    }

    private boolean isFeedbackOverdue() {
        return unansweredMillis > probeRoundTripMillis + OVERDUE_MILLIS;
    }

    private void tripBreaker(int probeDelayTicks) {
        counters.add(Counters.Counter.BREAKER_TRIPS, 1);
        closePath();
        ticksInState = 0;
        nextProbeTick = probeDelayTicks;
    }
}
