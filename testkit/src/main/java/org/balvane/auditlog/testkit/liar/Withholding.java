package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#WITHHOLD} and {@link Lie#SILENCE}. */
final class Withholding implements Behavior {
    private static final int MEAN_TICKS_PER_CHANGE = 30;

    private final Liar liar;
    private MemberSet starved;

    Withholding(Liar liar, int starvedCount) {
        this.liar = liar;
        starved = RandomChoices.chooseMembers(liar.random, liar.others, starvedCount);
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(message instanceof Status ? recipients : recipients.subtract(starved), message);
    }

    @Override
    public void onTick() {
        if (liar.random.nextInt(MEAN_TICKS_PER_CHANGE) == 0) {
            starved = RandomChoices.chooseMembers(liar.random, liar.others, starved.size());
        }
    }
}
