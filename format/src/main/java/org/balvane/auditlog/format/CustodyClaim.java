package org.balvane.auditlog.format;

/**
 * A member's statement, while a change of the voters is pending, that it has its fragments of each of the first {@code rangeCount} ranges.
 *
 * @param epoch the pending epoch, whose signing key of {@code member} signs
 */
public record CustodyClaim(int member, int epoch, long rangeCount, Signature signature) implements ControlRecord {
    public static CustodyClaim sign(Origin origin, int member, int epoch, long rangeCount, Signer signer) {
        return new CustodyClaim(member, epoch, rangeCount, signer.sign(getSignedMessage(origin, epoch, rangeCount)));
    }

    public static CustodyClaim readFrom(Decoder decoder) {
        return new CustodyClaim(decoder.readU16(), decoder.readU32(), decoder.readU64(), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee pending) {
        return epoch == pending.getEpoch()
                && pending.isSignedBy(member, getSignedMessage(pending.origin(), epoch, rangeCount), signature);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(member).writeU32(epoch).writeI64(rangeCount).write(signature);
    }

    private static Bytes getSignedMessage(Origin origin, int epoch, long rangeCount) {
        return Domain.CUSTODY_CLAIM
                .createEncoder(origin)
                .writeU32(epoch)
                .writeI64(rangeCount)
                .toBytes();
    }
}
