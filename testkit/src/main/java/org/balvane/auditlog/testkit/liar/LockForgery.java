package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.Complaint;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PrepareCertificate;

/** See {@link Lie#FORGE_LOCKS}. */
final class LockForgery implements Behavior {
    private final Liar liar;

    LockForgery(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        outlet.send(
                recipients,
                switch (message) {
                    case Ballot ballot -> liar.signBallot(ballot.candidacy(), forgeLock());
                    case RecoveryReply reply ->
                        new RecoveryReply(
                                reply.nonce(),
                                true,
                                reply.status(),
                                reply.proof(),
                                forgeLock(),
                                reply.checkpoint(),
                                reply.requesterVote());
                    case TermAnnouncement(TermProof.Elected(Election election))
                    when liar.random.nextBoolean() ->
                        new TermAnnouncement(new TermProof.Elected(new Election(
                                election.candidacy(),
                                election.votes(),
                                liar.random.nextBoolean() ? null : forgeLock())));
                    default -> message;
                });
    }

    @Override
    public void onTick() {
        if (liar.random.nextInt(50) == 0) {
            Complaint complaint =
                    new Complaint(liar.getStatus().epoch(), liar.getStatus().term(), 0);
            liar.send(
                    liar.others,
                    new TermAnnouncement(new TermProof.Deposed(
                            complaint, liar.forgeQuorum(complaint.getSignedMessage(liar.origin)))));
        }
    }

    private PrepareCertificate forgeLock() {
        Status status = liar.getStatus();
        BlockId id = new BlockId(
                status.epoch(), Math.max(0, status.term() - 1), status.certifiedHeight() + 10, liar.drawHash());
        return new PrepareCertificate(id, liar.forgeQuorum(id.getPrepareMessage(liar.origin)));
    }
}
