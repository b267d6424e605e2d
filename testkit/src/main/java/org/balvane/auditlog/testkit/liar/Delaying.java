package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#DELAY}. */
final class Delaying implements Behavior {
    private static final int DELAY_MILLIS = 900;

    private final Liar liar;

    Delaying(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        liar.host.schedule(DELAY_MILLIS, () -> outlet.send(recipients, message));
    }
}
