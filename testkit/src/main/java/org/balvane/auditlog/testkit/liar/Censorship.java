package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Report;

/** See {@link Lie#CENSOR}. */
final class Censorship implements Behavior {
    private final Liar liar;

    Censorship(Liar liar) {
        this.liar = liar;
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        int victim = liar.getConspiracy().victim();
        return switch (message) {
            case Forward forward -> forward.bundle().getProducer().member() != victim;
            case Escalation escalation -> escalation.bundle().getProducer().member() != victim;

            case RecordOffer(Report report) -> report.observer() != victim;
            case RecordOffer(Evidence _) -> false;
            default -> true;
        };
    }
}
