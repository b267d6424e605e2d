package org.balvane.auditlog.testkit.liar;

import java.time.Duration;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.Bytes;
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
                    true,
                    claimsRollback,
                    falsifyRoundTrips(real));
            outlet.send(
                    recipients, new RecordOffer(Report.sign(liar.origin, liar.self, observation, liar.getSigner())));
        } else {
            outlet.send(recipients, message);
        }
    }

    /** Calls the liars near, and a third of the honest members, which changes with each window, far. */
    private Bytes falsifyRoundTrips(Observation real) {
        byte[] roundTripsMillis = new byte[liar.acceptsRoundTrips ? liar.memberCount : 0];
        for (int member = 0; member < roundTripsMillis.length; member++) {
            if (liar.getHonestMembers().contains(member) && (member + real.window()) % 3 == 0) {
                roundTripsMillis[member] = (byte) Observation.MAX_ROUND_TRIP_MILLIS;
            }
        }
        return Bytes.wrap(roundTripsMillis);
    }
}
