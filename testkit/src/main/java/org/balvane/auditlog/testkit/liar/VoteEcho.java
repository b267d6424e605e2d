package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#VOTE_FOR_ALL}. A peer counts one vote per height, so the replica's own votes are dropped. */
final class VoteEcho implements Behavior {
    private final Liar liar;

    VoteEcho(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(Liar.isVote(message) ? recipients.subtract(liar.getHonestMembers()) : recipients, message);
    }

    @Override
    public boolean onMessage(int sender, Message message) {
        if (liar.getHonestMembers().contains(sender)) {
            if (message instanceof Prepare vote) {
                liar.send(sender, liar.signPrepare(vote.block()));
                liar.send(sender, new Commit(vote.block()));
            } else if (message instanceof EarlyPrepare vote) {
                liar.send(sender, liar.signPrepare(vote.block()));
                liar.send(sender, new Commit(vote.block()));
            } else if (message instanceof CheckpointVote vote) {
                liar.send(sender, liar.signCheckpoint(vote.checkpoint()));
            } else if (message instanceof Suspicion suspicion) {
                liar.send(sender, liar.signSuspicion(suspicion.complaint()));
            }
        }
        return true;
    }
}
