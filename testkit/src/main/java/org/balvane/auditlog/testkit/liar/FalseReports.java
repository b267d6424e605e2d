package org.balvane.auditlog.testkit.liar;

import java.time.Duration;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;

/** See {@link Lie#FALSE_REPORTS} and {@link Lie#FALSE_ROLLBACK}. */
final class FalseReports implements Behavior {
    private static final long YEAR_MILLIS = Duration.ofDays(365).toMillis();

    private final Liar liar;
    private final boolean claimsRollback;

    FalseReports(Liar liar, boolean claimsRollback) {
        this.claimsRollback = claimsRollback;
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (message instanceof RecordOffer(Report report) && report.observer() == liar.self) {
            Observation real = report.observation();
            Observation observation = new Observation(
                    real.epoch(),
                    real.window(),
                    real.clockMillis() + YEAR_MILLIS,
                    liar.getConspiracy().getLiarSet(),
                    liar.getHonestMembers(),
                    real.term(),
                    real.leaderSlow(),
                    claimsRollback);
            outlet.send(
                    recipients, new RecordOffer(Report.sign(liar.origin, liar.self, observation, liar.getSigner())));
        } else {
            outlet.send(recipients, message);
        }
    }
}
