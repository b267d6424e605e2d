package org.balvane.auditlog.format;

import org.balvane.auditlog.format.history.RangeDescriptor;

/** Allows the deletion of the coded ranges up to and including {@code range}: a quorum states that their retention has ended. */
public record ExpiryCertificate(RangeDescriptor range, int epoch, MemberSignatures signatures)
        implements ControlRecord {
    public static ExpiryCertificate readFrom(Decoder decoder) {
        return new ExpiryCertificate(
                RangeDescriptor.readFrom(decoder), decoder.readU32(), MemberSignatures.readFrom(decoder));
    }

    public static Bytes getSignedMessage(Origin origin, RangeDescriptor range, int epoch) {
        return Domain.RANGE_EXPIRY
                .createEncoder(origin)
                .write(range)
                .writeU32(epoch)
                .toBytes();
    }

    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(committee.origin(), epoch);
        committee.verifyQuorum(getSignedMessage(committee.origin(), range, epoch), signatures);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(range).writeU32(epoch).write(signatures);
    }
}
