package org.balvane.auditlog.format.receipt;

import java.util.List;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** The proof that {@code leaf} is at {@code index} of a shard's log. */
public record Receipt(long index, Leaf leaf, List<Hash> proof, CertifiedCheckpoint certified) implements Encodable {
    public Receipt {
        proof = List.copyOf(proof);
    }

    public static Receipt readFrom(Decoder decoder) {
        return new Receipt(
                decoder.readU64(),
                Leaf.readFrom(decoder),
                decoder.readList("proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash),
                CertifiedCheckpoint.readFrom(decoder));
    }

    public int getShard() {
        return certified.checkpoint().origin().shard();
    }

    /** Verifies the inclusion proof, the checkpoint's signatures, and that no disaster recovery has lost the entry. */
    public void verify(ConfigurationChain chain) throws VerificationException {
        verifyInclusion();
        certified.verifySignatures(chain, getShard());
        chain.verifyRetained(certified.checkpoint(), index);
    }

    /** Verifies the inclusion proof alone, for a caller that has verified {@link #certified} already. */
    public void verifyInclusion() throws VerificationException {
        Checkpoint checkpoint = certified.checkpoint();
        MerkleProofs.verifyInclusion(leaf.computeHash(), index, checkpoint.treeSize(), proof, checkpoint.treeRoot());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(index).write(leaf).writeList(proof).write(certified);
    }
}
