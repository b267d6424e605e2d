package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * What the log holds against one member. Durations count scoring windows, so no wall clock affects them.
 *
 * @param strikeCount the number of strikes as of {@code strikeWindow}
 * @param strikeWindow the window of the newest strike
 * @param complaints stored in a state section of its own
 */
record MemberReputation(Score score, boolean banned, int strikeCount, long strikeWindow, ComplaintBudget complaints)
        implements Encodable {
    static final MemberReputation INITIAL = new MemberReputation(Score.INITIAL, false, 0, 0, ComplaintBudget.FULL);
    static final int FIRST_SUSPENSION_WINDOW_COUNT = 300;
    static final int DAY_WINDOW_COUNT = 43_200;
    /** The first count at which the suspension reaches a day. */
    private static final int MAX_STRIKE_COUNT = 9;

    static MemberReputation readFrom(Decoder decoder) {
        return new MemberReputation(
                Score.readFrom(decoder),
                decoder.readBoolean(),
                decoder.readU8(),
                decoder.readU64(),
                ComplaintBudget.FULL);
    }

    /** Returns the strike count at {@code window}: one strike expires per day without a new one. */
    int getStrikeCount(long window) {
        return (int) Math.max(0, strikeCount - (window - strikeWindow) / DAY_WINDOW_COUNT);
    }

    /** Returns the first window in which the newest strike no longer suspends the member. */
    long getSuspensionEndWindow() {
        return strikeCount == 0
                ? 0
                : strikeWindow + Math.min(DAY_WINDOW_COUNT, FIRST_SUSPENSION_WINDOW_COUNT << (strikeCount - 1));
    }

    boolean isPassing(long window) {
        return score.passing() && window >= getSuspensionEndWindow();
    }

    MemberReputation withScore(Score newScore) {
        return new MemberReputation(newScore, banned, strikeCount, strikeWindow, complaints);
    }

    MemberReputation withBan() {
        return new MemberReputation(score, true, strikeCount, strikeWindow, complaints);
    }

    MemberReputation withStrike(long window) {
        return new MemberReputation(
                score, banned, Math.min(MAX_STRIKE_COUNT, getStrikeCount(window) + 1), window, complaints);
    }

    MemberReputation withComplaints(ComplaintBudget newComplaints) {
        return new MemberReputation(score, banned, strikeCount, strikeWindow, newComplaints);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(score).writeBoolean(banned).writeU8(strikeCount).writeI64(strikeWindow);
    }
}
