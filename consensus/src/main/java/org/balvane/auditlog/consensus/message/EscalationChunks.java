package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;

/** Chunks of erasure-coded batches of escalations: the recipient's if the sender is their origin, and otherwise the sender's. */
public record EscalationChunks(List<Piece> pieces) implements Message {
    /** A batch is closed at the length of one bundle, and its last escalation may have the length of two. */
    public static final int MAX_BATCH_BYTES = 3 * Limits.MAX_SUBMITTED_BUNDLE_BYTES;

    /** {@code chunkRoot} is the Merkle root of the chunks of a batch of {@code length} bytes from node {@code origin}. */
    public record BatchId(int origin, int length, Hash chunkRoot) {
        public BatchId {
            FormatException.checkRange("batch length", length, 1, MAX_BATCH_BYTES);
        }
    }

    /** One chunk with its Merkle path. */
    public record Piece(BatchId batch, List<Hash> proof, Bytes data) implements Encodable {
        static Piece readFrom(Decoder decoder) {
            return new Piece(
                    new BatchId(decoder.readU8(), decoder.readU32(), decoder.readHash()),
                    decoder.readList("proof", 8, Decoder::readHash),
                    decoder.readBytes("data", MAX_BATCH_BYTES));
        }

        /** Returns an upper bound on its encoded length. */
        public int getLength() {
            return data.length() + (proof.size() + 2) * Hash.LENGTH;
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU8(batch.origin()).writeU32(batch.length()).write(batch.chunkRoot());
            encoder.writeList(proof).write(data);
        }
    }

    static EscalationChunks readFrom(Decoder decoder) {
        return new EscalationChunks(decoder.readList("pieces", MAX_BATCH_BYTES / Hash.LENGTH, Piece::readFrom));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.BULK;
    }

    /** Any member can have its batches relayed, so they get only the bandwidth that blocks leave unused. */
    @Override
    public Priority getPriority() {
        return Priority.CATCH_UP;
    }

    @Override
    public int getDataLength() {
        return pieces.stream().mapToInt(Piece::getLength).sum();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(pieces);
    }
}
