package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#DELAY_BLOCKS}. */
final class BlockDelaying implements Behavior {
    private static final int DELAY_MILLIS = 330;

    private final Liar liar;

    BlockDelaying(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (liar.isLeading() && !(message instanceof Heartbeat)) {
            liar.host.schedule(DELAY_MILLIS, () -> outlet.send(recipients, message));
        } else {
            outlet.send(recipients, message);
        }
    }
}
