package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#VOTE_FOR_UNKNOWN}. */
final class UnknownVotes implements Behavior {
    private final Liar liar;

    UnknownVotes(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        if (message instanceof CommitVote vote) {
            BlockId block = vote.block();
            outlet.send(
                    recipients,
                    liar.signPrepare(new BlockId(block.epoch(), block.term(), block.height(), liar.drawHash())));
        } else if (!Liar.isVote(message)) {
            outlet.send(recipients, message);
        }
    }
}
