package org.balvane.auditlog.format;

/**
 * A learner's statement that it has recovered, and has followed the shard into the scoring window {@code window}.
 *
 * @param epoch the pending epoch, whose signing key of {@code member} signs
 */
public record Readiness(int member, int epoch, long window, Signature signature) implements ControlRecord {
    public static Readiness sign(Origin origin, int member, int epoch, long window, Signer signer) {
        return new Readiness(member, epoch, window, signer.sign(getSignedMessage(origin, epoch, window)));
    }

    public static Readiness readFrom(Decoder decoder) {
        return new Readiness(decoder.readU16(), decoder.readU32(), decoder.readU64(), Signature.readFrom(decoder));
    }

    public boolean isAuthentic(Committee pending) {
        return epoch == pending.getEpoch()
                && pending.isSignedBy(member, getSignedMessage(pending.origin(), epoch, window), signature);
    }

    private static Bytes getSignedMessage(Origin origin, int epoch, long window) {
        return Domain.READINESS
                .createEncoder(origin)
                .writeU32(epoch)
                .writeI64(window)
                .toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(member).writeU32(epoch).writeI64(window).write(signature);
    }
}
