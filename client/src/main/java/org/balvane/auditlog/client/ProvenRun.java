package org.balvane.auditlog.client;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Leaf;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.format.merkle.SubtreeSource;
import org.balvane.auditlog.format.receipt.Receipt;

/** The part of a verified checkpoint's tree that lies above one run of leaves. The run's entries share it. */
record ProvenRun(CertifiedCheckpoint certified, SubtreeSource tree) {
    /** Verifies {@code proof} against {@code certified}, whose signatures the caller has verified. */
    static ProvenRun verify(CertifiedCheckpoint certified, long firstIndex, Bytes leafHashes, RangeProof proof)
            throws VerificationException {
        Checkpoint checkpoint = certified.checkpoint();
        return new ProvenRun(
                certified, proof.verify(firstIndex, leafHashes, checkpoint.treeSize(), checkpoint.treeRoot()));
    }

    int getShard() {
        return certified.checkpoint().origin().shard();
    }

    Receipt buildReceipt(long index, Leaf leaf) {
        return new Receipt(
                index,
                leaf,
                MerkleProofs.buildInclusionProof(
                        tree, index, certified.checkpoint().treeSize()),
                certified);
    }
}
