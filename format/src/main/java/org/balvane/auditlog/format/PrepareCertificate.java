package org.balvane.auditlog.format;

/** A quorum's prepare votes for one block. A node's highest synced certificate is its lock. */
public record PrepareCertificate(BlockId block, MemberSignatures signatures) implements Encodable {
    public static PrepareCertificate readFrom(Decoder decoder) {
        return new PrepareCertificate(BlockId.readFrom(decoder), MemberSignatures.readFrom(decoder));
    }

    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(committee.origin(), block.epoch());
        committee.verifyQuorum(block.getPrepareMessage(committee.origin()), signatures);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(block).write(signatures);
    }
}
