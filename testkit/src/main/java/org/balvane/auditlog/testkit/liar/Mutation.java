package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.Ballot;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Delivery;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/** See {@link Lie#MUTATE}. A mutant that does not decode is dropped here, as the receiver's transport would drop it. */
final class Mutation implements Behavior {
    private static final int MESSAGES_PER_MUTANT = 8;

    /** Most structure lies in a message's first bytes. */
    private static final int STRUCTURED_PREFIX_BYTES = 128;

    private final Liar liar;

    Mutation(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        boolean isFrequent = message instanceof Status || message.getDelivery() == Delivery.VOTE;
        if (liar.random.nextInt(isFrequent ? MESSAGES_PER_MUTANT : 2) == 0) {
            Message mutant = tryMutate(message);
            if (mutant != null) {
                outlet.send(recipients, renewSignature(mutant));
            }
        }
        outlet.send(recipients, message);
    }

    private @Nullable Message tryMutate(Message message) {
        byte[] bytes = Message.CODEC.encode(message).toByteArray();
        for (int count = 1 + liar.random.nextInt(2); count > 0; count--) {
            int index = liar.random.nextInt(
                    liar.random.nextBoolean() ? bytes.length : Math.min(bytes.length, STRUCTURED_PREFIX_BYTES));
            bytes[index] = (byte)
                    switch (liar.random.nextInt(4)) {
                        case 0 -> 0;
                        case 1 -> bytes[index] + 1;
                        case 2 -> bytes[index] - 1;
                        default -> liar.random.nextInt();
                    };
        }
        try {
            return Message.CODEC.decode(Bytes.wrap(bytes));
        } catch (FormatException _) {
            return null;
        }
    }

    private Message renewSignature(Message mutant) {
        BlockHeader header = liar.findOwnHeader(mutant);
        if (header != null) {
            return Liar.replaceHeader(mutant, SignedHeader.sign(header, liar.getSigner()));
        }
        return switch (mutant) {
            case Prepare vote -> liar.signPrepare(vote.block());
            case EarlyPrepare vote -> liar.signEarlyPrepare(vote.block());
            case CheckpointVote vote -> liar.signCheckpoint(vote.checkpoint());
            case Suspicion suspicion -> liar.signSuspicion(suspicion.complaint());
            case Ballot ballot -> liar.signBallot(ballot.candidacy(), ballot.lock());
            case RecordOffer(Report report) ->
                new RecordOffer(Report.sign(liar.origin, report.observer(), report.observation(), liar.getSigner()));
            default -> mutant;
        };
    }
}
