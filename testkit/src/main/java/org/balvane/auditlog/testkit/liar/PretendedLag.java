package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#PRETEND_LAG}. */
final class PretendedLag implements Behavior {
    private final Liar liar;

    PretendedLag(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        long delayMillis = liar.host.getWallClockMillis() / 2 % (3 * ProgressTracker.MAX_LAG_MILLIS / 2);
        liar.host.schedule(delayMillis, () -> outlet.send(recipients, message));
    }
}
