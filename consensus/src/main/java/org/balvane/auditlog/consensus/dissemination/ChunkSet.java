package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.coding.ReedSolomon;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one block that have arrived. They are decoded without checking their Merkle paths, since the payload
 * hash checks the result; that saves one hash pass over every byte. Paths are checked only to assign blame.
 * The set copies the data that it keeps. Only {@link #decode} may run on another thread.
 */
final class ChunkSet {
    /** {@code proof} is null for a pulled data chunk. */
    record Piece(
            int sender, int index, Bytes data, @Nullable List<Hash> proof) {
        boolean isProven(PayloadDescriptor descriptor, int chunkCount) {
            if (proof == null) {
                return false;
            }
            try {
                MerkleProofs.verifyInclusion(
                        MerkleHashes.hashLeaf(data), index, chunkCount, proof, descriptor.chunkRoot());
                return true;
            } catch (VerificationException e) {
                return false;
            }
        }
    }

    /** The block if decoding succeeded; otherwise the pieces that have no valid path, which may be none. */
    record Outcome(@Nullable Block block, List<Piece> unproven) {}

    private final SignedHeader header;
    private final int chunkCount;
    private final Map<Integer, Piece> pieces = new TreeMap<>();

    /** Takes each data chunk on arrival, while it is in the cache. Null once a decode task has started. */
    private byte @Nullable [] buffer;

    ChunkSet(SignedHeader header, int chunkCount) {
        this.header = header;
        this.chunkCount = chunkCount;
        this.buffer = createBuffer();
    }

    static boolean hasExpectedLength(PayloadDescriptor descriptor, Bytes data) {
        return data.length() == ReedSolomon.getChunkLength(descriptor.length(), descriptor.dataChunkCount());
    }

    /** Returns the block if {@code payload} is well-formed and matches {@code header}. */
    static @Nullable Block parseBlock(SignedHeader header, Bytes payload) {
        try {
            Block block = new Block(header, Decoder.decode(payload, Payload::readAndHash), payload);
            return block.isPayloadIntact() ? block : null;
        } catch (FormatException e) {
            return null;
        }
    }

    synchronized void add(Piece piece) {
        pieces.computeIfAbsent(piece.index(), _ -> copyPiece(piece));
    }

    synchronized void remove(Piece piece) {
        pieces.remove(piece.index());
    }

    int getMissingCount() {
        return Math.max(0, header.header().payload().dataChunkCount() - pieces.size());
    }

    /** Returns just enough absent data chunks to complete the set. */
    MemberSet selectMissingIndexes() {
        return MemberSet.of(IntStream.range(0, chunkCount)
                .filter(index -> !pieces.containsKey(index))
                .limit(getMissingCount())
                .toArray());
    }

    /** Decodes the chunks that are present when it starts. Each data chunk that arrived while it was queued saves a row. */
    Outcome decode() {
        List<Piece> inputs;
        byte[] output;
        synchronized (this) {
            inputs = List.copyOf(pieces.values());
            output = buffer != null ? buffer : createBuffer();
            buffer = null;
        }
        PayloadDescriptor descriptor = header.header().payload();
        @Nullable Bytes[] chunks = new Bytes[chunkCount];
        inputs.forEach(piece -> chunks[piece.index()] = piece.data());
        Block block = parseBlock(
                header, ReedSolomon.decodeInto(chunks, descriptor.dataChunkCount(), descriptor.length(), output));
        return new Outcome(
                block,
                block != null
                        ? List.of()
                        : inputs.stream()
                                .filter(piece -> !piece.isProven(descriptor, chunkCount))
                                .toList());
    }

    boolean contains(int index) {
        return pieces.containsKey(index);
    }

    boolean isEmpty() {
        return pieces.isEmpty();
    }

    private byte[] createBuffer() {
        PayloadDescriptor descriptor = header.header().payload();
        return ReedSolomon.createBuffer(descriptor.length(), descriptor.dataChunkCount());
    }

    private Piece copyPiece(Piece piece) {
        Bytes data = piece.data();
        if (buffer == null || piece.index() >= header.header().payload().dataChunkCount()) {
            return new Piece(piece.sender(), piece.index(), data.copy(), piece.proof());
        }
        Bytes target = Bytes.wrap(buffer, piece.index() * data.length(), data.length());
        System.arraycopy(data.array(), data.offset(), buffer, target.offset(), data.length());
        return new Piece(piece.sender(), piece.index(), target, piece.proof());
    }
}
