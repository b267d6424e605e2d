package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * Decides when the scores end a term, and rate-limits such handovers with exponential backoff.
 *
 * @param turnaround the score of the current leader's turnaround
 * @param graceEndWindow the first window in which a leader that was ineligible when elected must hand over
 * @param verdictWindow the window of the newest handover by verdict
 * @param spacingWindowCount the minimum distance from {@code verdictWindow} to the next one; 0 before the first
 * @param termStartWindow the window that was open when the current term started
 */
record VerdictPolicy(
        Score turnaround, long graceEndWindow, long verdictWindow, int spacingWindowCount, long termStartWindow)
        implements Encodable {
    static final VerdictPolicy INITIAL = new VerdictPolicy(Score.INITIAL, 0, 0, 0, 0);
    static final int MIN_SPACING_WINDOW_COUNT = 30;
    static final int MAX_SPACING_WINDOW_COUNT = 480;
    static final int MIN_RENEWAL_WINDOW_COUNT = 15;

    static VerdictPolicy readFrom(Decoder decoder) {
        return new VerdictPolicy(
                Score.readFrom(decoder), decoder.readU64(), decoder.readU64(), decoder.readU16(), decoder.readU64());
    }

    boolean isHandoverDue(long window, boolean leaderExcluded) {
        return window >= verdictWindow + spacingWindowCount
                && (!turnaround.passing() || (leaderExcluded && window >= graceEndWindow));
    }

    /** A new term restarts the followers' timers, so a leader may renew its term only after it has outlasted them. */
    boolean canRenewTerm(long window) {
        return window >= termStartWindow + MIN_RENEWAL_WINDOW_COUNT;
    }

    VerdictPolicy withTurnaround(Score newTurnaround) {
        return new VerdictPolicy(newTurnaround, graceEndWindow, verdictWindow, spacingWindowCount, termStartWindow);
    }

    /** An ineligible leader is elected when the eligible candidates failed, so replacing it at once would not help. */
    VerdictPolicy withNewTerm(long window, boolean leaderEligible) {
        return new VerdictPolicy(
                Score.INITIAL,
                leaderEligible ? 0 : window + MIN_SPACING_WINDOW_COUNT,
                verdictWindow,
                spacingWindowCount,
                window);
    }

    /** A leader that succeeds itself after a ROLLBACK flag keeps its turnaround score and gets no new grace period. */
    VerdictPolicy withRenewedTerm(long window) {
        return new VerdictPolicy(turnaround, graceEndWindow, verdictWindow, spacingWindowCount, window);
    }

    /** Doubles the spacing if this handover comes less than two spacings after the previous one, and resets it otherwise. */
    VerdictPolicy withHandover(long window) {
        int spacing = window < verdictWindow + 2L * spacingWindowCount
                ? Math.min(MAX_SPACING_WINDOW_COUNT, 2 * spacingWindowCount)
                : MIN_SPACING_WINDOW_COUNT;
        return new VerdictPolicy(turnaround, graceEndWindow, window, spacing, termStartWindow);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(turnaround)
                .writeI64(graceEndWindow)
                .writeI64(verdictWindow)
                .writeU16(spacingWindowCount)
                .writeI64(termStartWindow);
    }
}
