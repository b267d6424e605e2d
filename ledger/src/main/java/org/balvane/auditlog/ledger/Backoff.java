package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * Rate-limits the handovers of one cause.
 *
 * @param handoverWindow the window of the newest handover
 * @param spacingWindowCount the minimum distance from {@code handoverWindow} to the next one; 0 before the first
 */
public record Backoff(long handoverWindow, int spacingWindowCount) implements Encodable {
    public static final Backoff INITIAL = new Backoff(0, 0);
    static final int MIN_SPACING_WINDOW_COUNT = 30;
    static final int MAX_SPACING_WINDOW_COUNT = 480;

    static Backoff readFrom(Decoder decoder) {
        return new Backoff(decoder.readU64(), decoder.readU16());
    }

    /** Returns the first window that permits another handover. */
    public long getEndWindow() {
        return handoverWindow + spacingWindowCount;
    }

    /** Doubles the spacing if this handover comes less than two spacings after the previous one, and resets it otherwise. */
    public Backoff withHandover(long window) {
        return new Backoff(
                window,
                window < handoverWindow + 2L * spacingWindowCount
                        ? Math.min(MAX_SPACING_WINDOW_COUNT, 2 * spacingWindowCount)
                        : MIN_SPACING_WINDOW_COUNT);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(handoverWindow).writeU16(spacingWindowCount);
    }
}
