package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.SignedConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * A logged successor with other voters, which the shard has not activated yet.
 *
 * @param window the scoring window that was open when it was logged
 * @param section the encoding, which keeps its hash from block to block
 */
record PendingChange(SignedConfiguration successor, long window, Section section) {
    /** A signature cannot be withdrawn, so a newcomer that stays away for this long no longer blocks all later changes. */
    static final int LEARNER_TIMEOUT_WINDOW_COUNT = 7 * MemberReputation.DAY_WINDOW_COUNT;

    static PendingChange create(SignedConfiguration successor, long window) {
        return new PendingChange(
                successor,
                window,
                new Section(new Encoder().write(successor).writeI64(window).toBytes()));
    }

    /** Returns null if {@code section} is empty. */
    static @Nullable PendingChange fromSection(Section section) {
        return section.getBytes().length() == 0
                ? null
                : Decoder.decode(
                        section.getBytes(),
                        decoder -> create(SignedConfiguration.readFrom(decoder), decoder.readU64()));
    }

    Configuration getNext() {
        return successor.configuration();
    }

    MemberSet getLearners(Configuration current) {
        return getNext().getVoters().subtract(current.getVoters());
    }

    /** Returns the rule that {@code readiness} violates, or null. */
    @Nullable
    String findViolation(Readiness readiness, Configuration current, ScoringWindows windows) {
        return readiness.epoch() == getNext().epoch() && getLearners(current).contains(readiness.member())
                ? windows.findObserverViolation(readiness.member(), readiness.window())
                : "member " + readiness.member() + " is no learner of epoch " + readiness.epoch();
    }

    boolean isOverdue(ScoringWindows windows) {
        return windows.openWindow() >= window + LEARNER_TIMEOUT_WINDOW_COUNT;
    }

    /** Returns why the successor cannot activate yet, or null. Only a recovered node reports, so an observer has an intact disk. */
    @Nullable
    String findDelay(Configuration current, ScoringWindows windows) {
        MemberSet absentLearners = getLearners(current).subtract(windows.getObservers());
        if (!absentLearners.isEmpty() && !isOverdue(windows)) {
            return "members " + absentLearners + " have not caught up";
        }
        MemberSet activeVoters = getNext().getVoters().intersect(windows.getObservers());
        return activeVoters.size() >= getNext().getQuorum()
                ? null
                : "of the next voters, only " + activeVoters + " have reported recently; expected "
                        + getNext().getQuorum();
    }
}
