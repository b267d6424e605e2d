package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * Decides when the scores end a term, and rate-limits such handovers with exponential backoff.
 *
 * @param turnaround the score of the current leader's turnaround
 * @param graceEndWindow the first window in which a leader that was ineligible when elected must hand over
 * @param backoff of the handovers by verdict
 * @param termStartWindow the window that was open when the current term started
 */
record VerdictPolicy(Score turnaround, long graceEndWindow, Backoff backoff, long termStartWindow)
        implements Encodable {
    static final VerdictPolicy INITIAL = new VerdictPolicy(Score.INITIAL, 0, Backoff.INITIAL, 0);
    static final int MIN_RENEWAL_WINDOW_COUNT = 15;

    static VerdictPolicy readFrom(Decoder decoder) {
        return new VerdictPolicy(
                Score.readFrom(decoder), decoder.readU64(), Backoff.readFrom(decoder), decoder.readU64());
    }

    boolean isHandoverDue(long window, boolean leaderExcluded) {
        return window >= backoff.getEndWindow()
                && (!turnaround.passing() || (leaderExcluded && window >= graceEndWindow));
    }

    /** A new term restarts the followers' timers, so a leader may renew its term only after it has outlasted them. */
    boolean canRenewTerm(long window) {
        return window >= termStartWindow + MIN_RENEWAL_WINDOW_COUNT;
    }

    VerdictPolicy withTurnaround(Score newTurnaround) {
        return new VerdictPolicy(newTurnaround, graceEndWindow, backoff, termStartWindow);
    }

    /** An ineligible leader is elected when the eligible candidates failed, so replacing it at once would not help. */
    VerdictPolicy withNewTerm(long window, boolean leaderEligible) {
        return new VerdictPolicy(
                Score.INITIAL, leaderEligible ? 0 : window + Backoff.MIN_SPACING_WINDOW_COUNT, backoff, window);
    }

    /** A leader that succeeds itself after a ROLLBACK flag keeps its turnaround score and gets no new grace period. */
    VerdictPolicy withRenewedTerm(long window) {
        return new VerdictPolicy(turnaround, graceEndWindow, backoff, window);
    }

    VerdictPolicy withHandover(long window) {
        return new VerdictPolicy(turnaround, graceEndWindow, backoff.withHandover(window), termStartWindow);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(turnaround).writeI64(graceEndWindow).write(backoff).writeI64(termStartWindow);
    }
}
