package org.balvane.auditlog.format;

/** A checkpoint with the signatures of a quorum, in the compact binary form. */
public record CertifiedCheckpoint(Checkpoint checkpoint, MemberSignatures signatures) implements Encodable {
    public static CertifiedCheckpoint readFrom(Decoder decoder) {
        return new CertifiedCheckpoint(Checkpoint.readFrom(decoder), MemberSignatures.readFrom(decoder));
    }

    public void verify(Committee committee) throws VerificationException {
        committee.verifyScope(checkpoint.origin(), checkpoint.epoch());
        committee.verifyQuorum(checkpoint.getSignedMessage(), signatures);
    }

    /**
     * Verifies that this tree is a prefix of the log of {@code shard}.
     *
     * @throws BeyondRecoveryPointException if the signatures are valid, but a later disaster recovery may have lost some of its entries
     */
    public void verify(ConfigurationChain chain, int shard) throws VerificationException {
        verifySignatures(chain, shard);
        chain.verifyRetained(checkpoint);
    }

    /** Verifies only that a quorum of its epoch signed this for {@code shard}, as evidence or a proof of a loss needs. */
    public void verifySignatures(ConfigurationChain chain, int shard) throws VerificationException {
        verify(chain.findCommittee(chain.getOrigin(shard), checkpoint.epoch()));
    }

    /** Leaves out the signatures, which are 20 times as long as the checkpoint, because caches hash one per receipt. */
    @Override
    public int hashCode() {
        return checkpoint.hashCode();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(checkpoint).write(signatures);
    }
}
