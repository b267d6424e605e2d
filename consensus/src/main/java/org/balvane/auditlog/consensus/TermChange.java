package org.balvane.auditlog.consensus;

import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.format.Handover;

/**
 * The end of {@code previousTerm}, as this node saw it.
 *
 * @param previousLeader -1 if that term had no known leader
 * @param handover the leader's reason if {@code cause} is HANDOVER
 */
public record TermChange(
        long previousTerm,
        int previousLeader,
        long term,
        TermEndCause cause,
        Handover handover,
        long wallClockMillis) {}
