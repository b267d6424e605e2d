package org.balvane.auditlog.testkit.liar;

import java.util.Objects;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.SignedHeader;
import org.jspecify.annotations.Nullable;

/**
 * See {@link Lie#EQUIVOCATE}. The second chain has the same payloads under other headers, so it is valid without a
 * second ledger. It forks at a header field that the leader is free to choose.
 */
final class Equivocation implements Behavior {
    private final Liar liar;
    private MemberSet misled = MemberSet.EMPTY;
    private @Nullable BlockHeader original;
    private @Nullable SignedHeader forked;

    Equivocation(Liar liar) {
        this.liar = liar;
    }

    @Override
    public void send(MemberSet recipients, Message message, Outlet outlet) {
        BlockHeader header = liar.findOwnHeader(message);
        if (header == null || (header.isTermStart() && liar.random.nextBoolean())) {
            outlet.send(recipients, message);
            return;
        }
        if (!header.equals(original)) {
            forked = SignedHeader.sign(fork(header), liar.getSigner());
            original = header;
        }
        outlet.send(recipients.subtract(misled), message);
        outlet.send(recipients.intersect(misled), Liar.replaceHeader(message, Objects.requireNonNull(forked)));
    }

    private BlockHeader fork(BlockHeader header) {
        Hash parentHash = header.parentHash();
        PayloadDescriptor payload = header.payload();
        Handover handover = header.handover();
        if (original != null && forked != null && !header.isTermStart() && parentHash.equals(original.computeHash())) {
            parentHash = forked.header().computeHash();
        } else {
            int misledCount = (liar.getHonestMembers().size() + liar.random.nextInt(2)) / 2;
            misled = RandomChoices.chooseMembers(liar.random, liar.getHonestMembers(), misledCount);
            if (payload.dataChunkCount() == 0) {
                payload = new PayloadDescriptor(payload.hash(), payload.length(), 0, liar.drawHash());
            } else {
                handover = handover == Handover.OPERATOR ? Handover.NONE : Handover.OPERATOR;
            }
        }
        return new BlockHeader(
                header.origin(), header.leadership(), header.height(), parentHash, payload, header.summary(), handover);
    }
}
