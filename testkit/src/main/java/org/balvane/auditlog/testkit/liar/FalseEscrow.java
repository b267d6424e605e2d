package org.balvane.auditlog.testkit.liar;

import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowPads;
import org.balvane.auditlog.consensus.message.EscrowedSignature;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;

/** See {@link Lie#FALSE_ESCROW}. The kind of falsehood and its recipients change with every message. */
final class FalseEscrow implements Behavior {
    /** An invalid signature mutes its sender, which would hide the other falsehoods for 5 s. */
    private static final int VOTES_PER_INVALID_SIGNATURE = 500;

    private final Liar liar;

    FalseEscrow(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        Message falsified = switch (message) {
            case EscrowPads pads ->
                new EscrowPads(pads.epoch(), pads.term(), pads.batchIndex(), drawBytes(pads.pads()));
            case EscrowCommit vote -> falsify(vote);
            default -> null;
        };
        if (falsified == null) {
            outlet.send(recipients, message);
            return;
        }
        boolean isForAll = message instanceof EscrowCommit && liar.random.nextBoolean();
        MemberSet victims = recipients.filter(_ -> isForAll || liar.random.nextBoolean());
        outlet.send(victims, falsified);
        outlet.send(recipients.subtract(victims), message);
    }

    private EscrowCommit falsify(EscrowCommit vote) {
        EscrowedSignature escrowed = vote.signature();
        MemberSet senders = escrowed.padSenders();
        if (liar.random.nextInt(VOTES_PER_INVALID_SIGNATURE) == 0) {
            return new EscrowCommit(
                    vote.block(),
                    vote.seed(),
                    new EscrowedSignature(senders, escrowed.corrections(), liar.corrupt(escrowed.ciphertext())));
        }
        return new EscrowCommit(
                vote.block(),
                liar.random.nextBoolean() ? drawBytes(vote.seed()) : vote.seed(),
                switch (liar.random.nextInt(4)) {
                    case 0 ->
                        new EscrowedSignature(senders, liar.corrupt(escrowed.corrections()), escrowed.ciphertext());
                    case 1 -> new EscrowedSignature(senders, escrowed.corrections(), drawBytes(escrowed.ciphertext()));
                    case 2 ->
                        new EscrowedSignature(
                                senders.filter(_ -> liar.random.nextInt(8) > 0),
                                escrowed.corrections(),
                                escrowed.ciphertext());
                    default -> escrowed;
                });
    }

    private Bytes drawBytes(Bytes original) {
        byte[] bytes = new byte[original.length()];
        liar.random.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }
}
