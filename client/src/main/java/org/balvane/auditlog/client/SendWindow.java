package org.balvane.auditlog.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.balvane.auditlog.client.SignedSequence.SignedBundle;
import org.jspecify.annotations.Nullable;

/**
 * The bundles that the current node holds. The window grows with receipts and shrinks when they are late or the node
 * is overloaded, so that a large append does not resend most of what it sends. Time in which the shard added no
 * checkpoint does not make a receipt late: a smaller window would not shorten it (journal/slow-shard-collapses-send-window.md).
 */
final class SendWindow {
    /**
     * About an equal share of a saturated shard of 45. A sudden overload fills the window, and sent entries cannot be refused, so the
     * limit exceeds what this rate delivers in time only up to twice its recent use.
     */
    private static final long ASSUMED_BYTES_PER_MILLI = 700;

    /** About what one of 45 members saves in a second on the narrowest links. */
    static final long MIN_LIMIT_BYTES = 16 << 10;

    /** The most that a new node gets before its first receipt: half of what it queues for another member. */
    static final long MAX_RESENT_BYTES = 2 << 20;

    /** How long bundles may queue in the shard. The rest of a backlog waits unsigned, where it can still expire. */
    private static final long MAX_QUEUE_MILLIS = 700;

    /** In a slower shard they may queue for as long as the base delay, up to this, since the jitter grows with the delay. */
    private static final long MAX_SLOW_QUEUE_MILLIS = 3000;

    /** The estimate of the delay rises with time, but by no more than this per receipt, so that one outage does not raise it. */
    private static final long MAX_DELAY_STEP_MILLIS = 100;

    /** After a pause of the shard, the limit is at most this multiple of the outstanding bytes, so that all backlogs do not arrive at once. */
    private static final int MAX_GROWTH_AFTER_PAUSE = 4;

    /** With a lower factor, producers that share a queue take it for latency sooner. */
    private static final int CONCLUSIVE_DECREASE_FACTOR = 3;

    /** A delay that falls by less than this share has stayed. If one of two equal producers decreases, their queue falls by a third. */
    private static final double DELAY_TOLERANCE = 0.25;

    /** {@code limitBytes} is the highest limit since receipts became late. */
    private record LateReceipt(long outstandingBytes, long delayMillis, long limitBytes) {}

    private final Deque<SignedBundle> sent = new ArrayDeque<>();
    private final RecurringMax recentDelayMillis = new RecurringMax(MAX_QUEUE_MILLIS);
    /** In bytes per second: the bytes that were outstanding with a bundle, over its delay. */
    private final RecentMax recentRate = new RecentMax();

    /** The bytes that were outstanding with a bundle. */
    private final RecentMax recentUse = new RecentMax();

    private final CheckpointIntervals intervals = new CheckpointIntervals();
    private final LongSupplier clock;
    private long sentBytes;
    private long limitBytes = ASSUMED_BYTES_PER_MILLI * 2 * MAX_QUEUE_MILLIS;
    private long steadyDelayMillis;
    private long savedMillis;

    /** The delay of a bundle that does not queue behind this producer's others. */
    private long baseDelayMillis = MAX_QUEUE_MILLIS;

    /** The end of the pause that made {@link #baseDelayMillis} stale, or {@code Long.MAX_VALUE} if it is current. */
    private long baseStaleSinceMillis = Long.MAX_VALUE;

    /** The limit that {@link #shrink} has replaced since the last checkpoint, or 0. */
    private long limitBeforeStallBytes;

    /** The most bytes that were outstanding since the last checkpoint. */
    private long peakSentBytes;

    /** Of the receipts since the last timely one, that of the bundle with the most outstanding bytes. */
    private @Nullable LateReceipt largestLateReceipt;

    SendWindow(LongSupplier clock) {
        this.clock = clock;
    }

    boolean hasRoom() {
        return sentBytes < MIN_LIMIT_BYTES || (sentBytes < limitBytes && getWaitedMillis() <= getTargetDelayMillis());
    }

    /** Returns the entry bytes of the next bundle: a window of few bundles would move in bursts. */
    long getMaxBundleBytes() {
        return limitBytes / 4;
    }

    /** Returns the sequence number after the last bundle that was sent, or 0 if none is outstanding. */
    long getEndSequence() {
        return sent.isEmpty() ? 0 : sent.getLast().bundle.getEndSequence();
    }

    /** Returns how long the oldest outstanding bundle has waited, or 0 if there is none. */
    long getWaitedMillis() {
        return sent.isEmpty() ? 0 : clock.getAsLong() - sent.getFirst().sentMillis;
    }

    /** Returns the time from sending to the receipt that recent bundles have all needed. */
    long getSteadyDelayMillis() {
        return steadyDelayMillis;
    }

    /**
     * Returns how long the oldest bundle may take, which rises with the jitter of a busy shard. If it was
     * resent, it comes with a backlog, so it gets at least as long as it had waited.
     */
    long getExpectedDelayMillis() {
        return Math.max(
                Math.max(steadyDelayMillis, recentDelayMillis.getValue()),
                sent.isEmpty() ? 0 : sent.getFirst().sentMillis - sent.getFirst().signedMillis);
    }

    long getSentBytes() {
        return sentBytes;
    }

    void add(SignedBundle signed) {
        signed.sentMillis = clock.getAsLong();
        signed.precedingBytes = Math.max(signed.precedingBytes, sentBytes);
        sent.addLast(signed);
        sentBytes += signed.bundle.getEncodedLength();
        peakSentBytes = Math.max(peakSentBytes, sentBytes);
    }

    /** Takes the {@code height} of a verified checkpoint, before {@link #removeSaved} takes the bundles that it covers. */
    void recordCheckpoint(long height) {
        if (sent.isEmpty() || height <= intervals.getHeight()) {
            return;
        }
        long now = clock.getAsLong();
        long signedMillis = sent.getFirst().signedMillis;
        long intervalMillis = intervals.recordCheckpoint(height, signedMillis, now);
        boolean isPause = intervalMillis > getTargetDelayMillis();
        if (isPause || now - signedMillis <= getTargetDelayMillis()) {
            // No queue has caused the stall.
            limitBytes = Math.max(limitBytes, limitBeforeStallBytes);
        }
        if (isPause && baseStaleSinceMillis == Long.MAX_VALUE) {
            // The shard may have resumed with another latency. A full window drains first, so that the next sample has
            // no queue.
            baseStaleSinceMillis = now;
            if (limitBytes > 2 * peakSentBytes) {
                limitBytes = Math.max(MIN_LIMIT_BYTES, MAX_GROWTH_AFTER_PAUSE * peakSentBytes);
                baseDelayMillis = intervalMillis;
            }
        }
        limitBeforeStallBytes = 0;
        peakSentBytes = sentBytes;
    }

    void removeSaved(SignedBundle signed) {
        if (signed.equals(sent.peekFirst())) {
            long delayMillis = getWaitedMillis();
            int length = sent.removeFirst().bundle.getEncodedLength();
            long now = clock.getAsLong();
            steadyDelayMillis =
                    Math.min(delayMillis, steadyDelayMillis + Math.clamp(now - savedMillis, 0, MAX_DELAY_STEP_MILLIS));
            savedMillis = now;
            recentDelayMillis.recordSample(now, delayMillis);
            // A resent bundle may be saved already, so its true delay lies between these two.
            long totalDelayMillis = now - signed.signedMillis;
            updateBaseDelay(signed, totalDelayMillis);
            undoIneffectiveDecrease(signed, totalDelayMillis);
            adjustLimit(signed, delayMillis, totalDelayMillis);
            sentBytes -= length;
        }
    }

    /** Returns whether {@code requestId} is the latest transmission of an outstanding bundle. */
    boolean isOutstanding(long requestId) {
        return sent.stream().anyMatch(signed -> signed.requestId == requestId);
    }

    /** Takes back the refused transmission and all later ones, and limits the window to what the node accepted. */
    void rewindTo(long requestId) {
        while (!sent.isEmpty() && sent.getLast().requestId >= requestId) {
            sentBytes -= sent.removeLast().bundle.getEncodedLength();
        }
        limitBytes = Math.max(MIN_LIMIT_BYTES, sentBytes * 3 / 4);
    }

    /** Halves what is sent to the next node, since a stall may be overload, which resending would make worse. */
    void shrink() {
        limitBeforeStallBytes = Math.max(limitBeforeStallBytes, limitBytes);
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, sentBytes) / 2);
    }

    /** Empties the window for another node. */
    void clear() {
        limitBytes = Math.min(limitBytes, MAX_RESENT_BYTES);
        sent.clear();
        sentBytes = 0;
    }

    private long getTargetDelayMillis() {
        return baseDelayMillis + Math.clamp(baseDelayMillis, MAX_QUEUE_MILLIS, MAX_SLOW_QUEUE_MILLIS);
    }

    /** Here the base rises only at the minimum limit or once after a pause: otherwise producers that share a queue would take it for the base. */
    private void updateBaseDelay(SignedBundle signed, long totalDelayMillis) {
        if (signed.signedMillis >= baseStaleSinceMillis
                || (limitBytes <= 2 * MIN_LIMIT_BYTES && signed.precedingBytes < MIN_LIMIT_BYTES)) {
            baseDelayMillis = totalDelayMillis;
            baseStaleSinceMillis = Long.MAX_VALUE;
        }
        baseDelayMillis = Math.min(baseDelayMillis, totalDelayMillis);
    }

    /** A delay that stays while the outstanding bytes fall is the shard's latency, so it becomes the base and the limit returns. */
    private void undoIneffectiveDecrease(SignedBundle signed, long delayMillis) {
        long outstandingBytes = signed.precedingBytes + signed.bundle.getEncodedLength();
        // The delay of such a bundle includes a stall, so later ones are faster whatever is outstanding.
        boolean wasStalled = signed.sentMillis - signed.signedMillis > getTargetDelayMillis();
        LateReceipt late = largestLateReceipt;
        if (late != null
                && outstandingBytes * CONCLUSIVE_DECREASE_FACTOR <= late.outstandingBytes()
                && delayMillis >= (1 - DELAY_TOLERANCE) * late.delayMillis()) {
            baseDelayMillis = delayMillis;
            long sameRateBytes = late.outstandingBytes() * delayMillis / late.delayMillis();
            limitBytes = Math.max(limitBytes, Math.min(late.limitBytes(), MAX_GROWTH_AFTER_PAUSE * sameRateBytes));
        }
        if (delayMillis <= getTargetDelayMillis()) {
            largestLateReceipt = null;
        } else if (!wasStalled && (late == null || outstandingBytes >= late.outstandingBytes())) {
            largestLateReceipt = new LateReceipt(
                    outstandingBytes, delayMillis, Math.max(limitBytes, late == null ? 0 : late.limitBytes()));
        }
    }

    /**
     * The limit is what the best recent rate delivers in the target delay, and at most doubles per round trip. The best rate counts, because
     * a pause of this process, its node or its connection makes receipts late too, and a smaller window would not shorten it.
     */
    private void adjustLimit(SignedBundle signed, long delayMillis, long totalDelayMillis) {
        long now = clock.getAsLong();
        int savedBytes = signed.bundle.getEncodedLength();
        // A bundle waits for the checkpoint in progress, and then for its own.
        long targetMillis =
                Math.max(getTargetDelayMillis(), baseDelayMillis + 2 * intervals.getLongestSince(signed.sentMillis));
        long estimateMillis = Math.max(1, Math.min(totalDelayMillis, Math.max(delayMillis, targetMillis)));
        long outstandingBytes = signed.precedingBytes + savedBytes;
        recentRate.recordSample(now, outstandingBytes * 1000 / estimateMillis, targetMillis);
        recentUse.recordSample(now, outstandingBytes, targetMillis);
        long deliverableBytes = recentRate.getValue() * targetMillis / 1000;
        long maxBytes = estimateMillis > targetMillis
                ? deliverableBytes
                : Math.min(
                        Math.max(ASSUMED_BYTES_PER_MILLI * targetMillis, 2 * recentUse.getValue()),
                        Math.max(
                                deliverableBytes,
                                limitBytes + savedBytes * targetMillis / estimateMillis - savedBytes));
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes + savedBytes, maxBytes));
    }
}
