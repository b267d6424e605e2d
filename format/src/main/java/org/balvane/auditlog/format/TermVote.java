package org.balvane.auditlog.format;

import org.jspecify.annotations.Nullable;

/** One member's vote for a {@link Candidacy}. {@code lock} is null if the voter has no lock in that epoch. */
public record TermVote(int voter, @Nullable BlockId lock, Signature signature) implements Encodable {
    public static TermVote sign(Origin origin, Candidacy candidacy, int voter, @Nullable BlockId lock, Signer signer) {
        return new TermVote(voter, lock, signer.sign(getSignedMessage(origin, candidacy, lock)));
    }

    public static TermVote readFrom(Decoder decoder) {
        return new TermVote(decoder.readU16(), decoder.readNullable(BlockId::readFrom), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee committee, Candidacy candidacy) {
        return committee.isSignedBy(voter, getSignedMessage(committee.origin(), candidacy, lock), signature);
    }

    private static Bytes getSignedMessage(Origin origin, Candidacy candidacy, @Nullable BlockId lock) {
        return Domain.TERM_VOTE
                .createEncoder(origin)
                .write(candidacy)
                .writeNullable(lock)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(voter).writeNullable(lock).write(signature);
    }
}
