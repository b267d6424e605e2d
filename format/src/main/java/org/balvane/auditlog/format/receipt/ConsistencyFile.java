package org.balvane.auditlog.format.receipt;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** Two signed notes of one shard, and the proof in base64 that the newer tree extends the older. */
public record ConsistencyFile(int version, String oldCheckpoint, String newCheckpoint, List<String> proof) {
    /** The checkpoints of a verified file. */
    public record Extension(Checkpoint older, Checkpoint newer) {}

    public static ConsistencyFile create(
            CertifiedCheckpoint older, CertifiedCheckpoint newer, List<Hash> proof, ConfigurationChain chain) {
        return new ConsistencyFile(
                Domain.FORMAT_VERSION,
                SignedNote.format(older, chain),
                SignedNote.formatWithConfigurations(newer, chain),
                proof.stream().map(hash -> hash.toBytes().toBase64()).toList());
    }

    public Extension verify(ConfigurationChain genesis) throws VerificationException {
        Json.checkVersion(version);
        ConfigurationChain chain = SignedNote.extendChain(newCheckpoint, genesis);
        CertifiedCheckpoint older = SignedNote.parse(oldCheckpoint, chain);
        CertifiedCheckpoint newer = SignedNote.parse(newCheckpoint, chain);
        int shard = older.checkpoint().origin().shard();
        // The proof confirms an older checkpoint that is beyond a recovery point.
        older.verifySignatures(chain, shard);
        newer.verify(chain, shard);
        if (newer.checkpoint().epoch() < older.checkpoint().epoch()) {
            throw new VerificationException("the new checkpoint has the keys of epoch "
                    + newer.checkpoint().epoch() + ", which were retired before the old checkpoint of epoch "
                    + older.checkpoint().epoch());
        }
        MerkleProofs.verifyConsistency(
                older.checkpoint().treeSize(),
                older.checkpoint().treeRoot(),
                newer.checkpoint().treeSize(),
                newer.checkpoint().treeRoot(),
                proof.stream()
                        .map(hash -> Hash.fromBytes(Bytes.fromBase64(hash)))
                        .toList());
        return new Extension(older.checkpoint(), newer.checkpoint());
    }
}
