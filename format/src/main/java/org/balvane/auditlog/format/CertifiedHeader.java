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

    /**
     * Verifies that this block is in the chain of {@code shard}.
     *
     * @throws BeyondRecoveryPointException if the signatures are valid, but a later disaster recovery may have lost the block
     */
    public void verify(ConfigurationChain chain, int shard) throws VerificationException {
        toCertifiedCheckpoint().verifySignatures(chain, shard);
        chain.verifyRetained(header);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).write(signatures);
    }
}
