package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;

/** See {@link Lie#FALSE_COMPLAINTS}. */
final class FalseComplaints implements Behavior {
    private final Liar liar;

    FalseComplaints(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (message instanceof RecordOffer(Report report)
                && report.observer() == liar.self
                && !liar.isAnyLiarLeading()) {
            Observation real = report.observation();
            Observation complaint = new Observation(
                    real.epoch(),
                    real.window(),
                    real.clockMillis(),
                    real.fresh(),
                    real.lagging(),
                    real.term(),
                    true,
                    real.rolledBack());
            outlet.send(recipients, new RecordOffer(Report.sign(liar.origin, liar.self, complaint, liar.getSigner())));
        } else {
            outlet.send(recipients, message);
        }
    }
}
