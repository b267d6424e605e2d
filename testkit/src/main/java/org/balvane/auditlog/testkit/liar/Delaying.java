package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#DELAY} and {@link Lie#INFLATE_TIMEOUTS}. */
final class Delaying implements Behavior {
    private static final int DELAY_MILLIS = 750;

    private final Liar liar;
    private final MemberSet exempt;

    Delaying(Liar liar, int exemptCount) {
        this.liar = liar;
        exempt = RandomChoices.chooseMembers(liar.random, liar.getHonestMembers(), exemptCount);
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(recipients.intersect(exempt), message);
        liar.host.schedule(DELAY_MILLIS, () -> outlet.send(recipients.subtract(exempt), message));
    }
}
