package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MemoryTree;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;

/** A payload's erasure code. A payload that is sent whole has a {@code dataChunkCount} of 0, and no chunks. */
public final class CodedPayload {
    private final int dataChunkCount;
    private final List<Bytes> pieces;
    private final MemoryTree chunkTree;

    CodedPayload(Bytes payload, int dataChunkCount, int chunkCount) {
        this.dataChunkCount = dataChunkCount;
        this.pieces = dataChunkCount == 0 ? List.of() : ReedSolomon.encode(payload, dataChunkCount, chunkCount);
        this.chunkTree =
                new MemoryTree(pieces.stream().map(MerkleHashes::hashLeaf).toList());
    }

    public int getDataChunkCount() {
        return dataChunkCount;
    }

    public Hash computeChunkRoot() {
        return pieces.isEmpty() ? Hash.ZERO : MerkleProofs.computeRoot(chunkTree, pieces.size());
    }

    List<Chunk> createChunks(SignedHeader header) {
        return IntStream.range(0, pieces.size())
                .mapToObj(index -> new Chunk(
                        header,
                        index,
                        MerkleProofs.buildInclusionProof(chunkTree, index, pieces.size()),
                        pieces.get(index)))
                .toList();
    }
}
