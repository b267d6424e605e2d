package org.balvane.auditlog.testkit.liar;

import java.util.List;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#EQUIVOCATE_LATE}. */
final class LateEquivocation implements Behavior {
    private static final int MAX_DELAY_MILLIS = 20_000;

    private final Liar liar;
    private long forkedTerm = -1;

    LateEquivocation(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(recipients, message);
        BlockHeader header = liar.findOwnHeader(message);
        if (header != null && header.term() > forkedTerm) {
            forkedTerm = header.term();
            HeaderReply fork = new HeaderReply(
                    List.of(liar.signHeader(header, header.height(), liar.drawHash(), header.payload())));
            MemberSet witness = RandomChoices.chooseMembers(liar.random, liar.getHonestMembers(), 1);
            liar.host.schedule(liar.random.nextInt(MAX_DELAY_MILLIS), () -> liar.send(witness, fork));
        }
    }
}
