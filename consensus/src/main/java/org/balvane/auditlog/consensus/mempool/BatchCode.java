package org.balvane.auditlog.consensus.mempool;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.EscalationChunks.BatchId;
import org.balvane.auditlog.consensus.message.EscalationChunks.Piece;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.jspecify.annotations.Nullable;

/** The erasure code of a batch of escalations: any {@code dataChunkCount} of its {@code chunkCount} chunks rebuild it. */
public record BatchCode(int dataChunkCount, int chunkCount) {
    /** Each escalation costs every node a signature check. */
    private static final int MAX_ESCALATION_COUNT =
            (int) (Limits.MAX_SUBMITTED_BUNDLE_BYTES / BundlePool.QUEUE_COST_BYTES);

    /** Returns the pieces by chunk index. */
    public List<Piece> encodeBatch(int origin, List<Escalation> escalations) {
        return encodeBytes(origin, new Encoder().writeList(escalations).toBytes());
    }

    boolean isProven(Piece piece, int index) {
        try {
            MerkleProofs.verifyInclusion(
                    MerkleHashes.hashLeaf(piece.data()),
                    index,
                    chunkCount,
                    piece.proof(),
                    piece.batch().chunkRoot());
        } catch (VerificationException _) {
            return false;
        }
        return piece.data().length() == ReedSolomon.getChunkLength(piece.batch().length(), dataChunkCount);
    }

    /** A batch and all of its pieces, by chunk index. */
    record Decoded(List<Escalation> escalations, List<Piece> pieces) {}

    /** Returns nothing if the batch is malformed, or if other proven chunks could yield another one. */
    Optional<Decoded> decodeBatch(BatchId id, @Nullable Bytes[] chunks) {
        Bytes bytes = ReedSolomon.decode(chunks, dataChunkCount, id.length());
        List<Piece> pieces = encodeBytes(id.origin(), bytes);
        try {
            List<Escalation> escalations = Decoder.decode(
                    bytes, decoder -> decoder.readList("escalations", MAX_ESCALATION_COUNT, Escalation::readFrom));
            return pieces.getFirst().batch().equals(id)
                    ? Optional.of(new Decoded(
                            escalations.stream().map(BatchCode::copyEscalation).toList(), pieces))
                    : Optional.empty();
        } catch (FormatException _) {
            return Optional.empty();
        }
    }

    /** A slice would retain the whole batch for as long as its bundle waits. */
    private static Escalation copyEscalation(Escalation escalation) {
        return Decoder.decode(escalation.encode(), Escalation::readFrom);
    }

    private List<Piece> encodeBytes(int origin, Bytes bytes) {
        List<Bytes> chunks = ReedSolomon.encode(bytes, dataChunkCount, chunkCount);
        MemoryTree tree =
                new MemoryTree(chunks.stream().map(MerkleHashes::hashLeaf).toList());
        BatchId id = new BatchId(origin, bytes.length(), MerkleProofs.computeRoot(tree, chunkCount));
        return IntStream.range(0, chunkCount)
                .mapToObj(index ->
                        new Piece(id, MerkleProofs.buildInclusionProof(tree, index, chunkCount), chunks.get(index)))
                .toList();
    }
}
