package org.balvane.auditlog.format;

/** A header with a quorum's signatures over its checkpoint. It proves the block and its ancestors committed. */
public record CertifiedHeader(BlockHeader header, MemberSignatures signatures) implements Encodable {
    public static CertifiedHeader readFrom(Decoder decoder) {
        return new CertifiedHeader(BlockHeader.readFrom(decoder), MemberSignatures.readFrom(decoder));
    }

    public CertifiedCheckpoint toCertifiedCheckpoint() {
        return new CertifiedCheckpoint(header.toCheckpoint(), signatures);
    }

    public void verify(Committee committee) throws VerificationException {
        toCertifiedCheckpoint().verify(committee);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).write(signatures);
    }
}
