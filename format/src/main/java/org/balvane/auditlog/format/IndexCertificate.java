package org.balvane.auditlog.format;

import org.balvane.auditlog.format.history.RangeDescriptor;

/** A quorum's statement that {@code range} describes the log, which certifies its key index. It needs no policy, and allows no deletion. */
public record IndexCertificate(RangeDescriptor range, int epoch, MemberSignatures signatures) implements ControlRecord {
    public static IndexCertificate readFrom(Decoder decoder) {
        return new IndexCertificate(
                RangeDescriptor.readFrom(decoder), decoder.readU32(), MemberSignatures.readFrom(decoder));
    }

    public static Bytes getSignedMessage(Origin origin, RangeDescriptor range, int epoch) {
        return Domain.RANGE_INDEX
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
