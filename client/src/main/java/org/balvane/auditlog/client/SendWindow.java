package org.balvane.auditlog.client;

import java.util.ArrayDeque;
import java.util.Deque;
import org.balvane.auditlog.client.SignedSequence.SignedBundle;

/**
 * The bundles that the current node holds. The window grows with receipts and shrinks when they are late or the node
 * is overloaded, so that a large append does not resend most of what it sends.
 */
final class SendWindow {
    private static final long INITIAL_LIMIT_BYTES = 4 << 20;
    private static final long MIN_LIMIT_BYTES = 256 << 10;

    /** Below the stall timeout, so that a backlog waits in the client and is not taken for a failed node. */
    private static final long TARGET_DELAY_MILLIS = 1400;

    /** The estimate of the delay rises with time, but by no more than this per receipt, so that one outage does not raise it. */
    private static final long MAX_DELAY_STEP_MILLIS = 100;

    private final Deque<SignedBundle> sent = new ArrayDeque<>();
    private long sentBytes;
    private long limitBytes = INITIAL_LIMIT_BYTES;
    private long steadyDelayMillis;
    private long savedMillis;

    boolean hasRoom() {
        return sentBytes < MIN_LIMIT_BYTES || (sentBytes < limitBytes && getWaitedMillis() <= TARGET_DELAY_MILLIS);
    }

    /** Returns the sequence number after the last bundle that was sent, or 0 if none is outstanding. */
    long getEndSequence() {
        return sent.isEmpty() ? 0 : sent.getLast().bundle.getEndSequence();
    }

    /** Returns how long the oldest outstanding bundle has waited, or 0 if there is none. */
    long getWaitedMillis() {
        return sent.isEmpty() ? 0 : Futures.getTimeMillis() - sent.getFirst().sentMillis;
    }

    /** Returns the time from sending to the receipt that recent bundles have all needed. */
    long getSteadyDelayMillis() {
        return steadyDelayMillis;
    }

    void add(SignedBundle signed) {
        signed.sentMillis = Futures.getTimeMillis();
        sent.addLast(signed);
        sentBytes += signed.bundle.getEncodedLength();
    }

    void removeSaved(SignedBundle signed) {
        if (signed.equals(sent.peekFirst())) {
            long delayMillis = getWaitedMillis();
            int length = sent.removeFirst().bundle.getEncodedLength();
            long now = Futures.getTimeMillis();
            steadyDelayMillis =
                    Math.min(delayMillis, steadyDelayMillis + Math.clamp(now - savedMillis, 0, MAX_DELAY_STEP_MILLIS));
            savedMillis = now;
            if (delayMillis > TARGET_DELAY_MILLIS) {
                limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes - length / 2);
            } else if (2 * sentBytes > limitBytes) {
                limitBytes += length / 4;
            }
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
        limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, sentBytes) / 2);
    }

    void clear() {
        sent.clear();
        sentBytes = 0;
    }
}
