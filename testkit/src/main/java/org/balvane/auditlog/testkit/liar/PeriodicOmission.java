package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#WITHHOLD_PERIODICALLY}. The wall clock keeps the liars in phase. */
final class PeriodicOmission implements Behavior {
    private static final long PERIOD_MILLIS = 5000;

    /** Too short for a lagging verdict, so the liars keep their scores. */
    private static final long OMISSION_MILLIS = 1500;

    private final Liar liar;

    PeriodicOmission(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        boolean isOmitted = Math.floorMod(liar.host.getWallClockMillis(), PERIOD_MILLIS) < OMISSION_MILLIS
                && (Liar.isVote(message) || (message instanceof Chunk && liar.findOwnHeader(message) == null));
        outlet.send(isOmitted ? recipients.subtract(liar.getHonestMembers()) : recipients, message);
    }
}
