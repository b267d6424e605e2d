package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#DELAY_TO_LEADER}. */
final class LeaderDelaying implements Behavior {
    /** A leader whose own link added this delay would hand over. */
    private static final int DELAY_MILLIS = 400;

    private final Liar liar;

    LeaderDelaying(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        BlockHeader header = liar.getNewestHeader();
        if (header == null || !recipients.intersect(liar.getHonestMembers()).contains(header.leader())) {
            outlet.send(recipients, message);
            return;
        }
        outlet.send(recipients.without(header.leader()), message);
        liar.host.schedule(DELAY_MILLIS, () -> outlet.send(MemberSet.of(header.leader()), message));
    }
}
