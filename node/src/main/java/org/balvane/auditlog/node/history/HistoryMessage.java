package org.balvane.auditlog.node.history;

import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.TaggedCodec;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.transport.Connection;
import org.balvane.auditlog.transport.api.Response;
import org.jspecify.annotations.Nullable;

/** The messages with which nodes fetch old history from each other. A response repeats its request's id. */
sealed interface HistoryMessage extends Encodable {
    /** Covers every type but {@link Start}, {@link Blocks}, {@link Proof} and {@link Status}. */
    int BASE_LENGTH = 64;

    /** A full batch, one more block, and their headers and checkpoints. */
    int MAX_BLOCKS_LENGTH = Limits.MAX_PAYLOAD_BYTES + 4 * 1024 * 1024;

    TaggedCodec<HistoryMessage> CODEC = new TaggedCodec<HistoryMessage>("history message", BASE_LENGTH)
            .register(
                    0,
                    GetStart.class,
                    decoder -> new GetStart(decoder.readI64(), decoder.readU64(), decoder.readU64(), decoder.readU64()))
            .register(
                    1,
                    Start.class,
                    decoder -> new Start(decoder.readI64(), decoder.readNullable(Snapshot::readFrom)),
                    Connection.MAX_MESSAGE_BYTES)
            .register(
                    2,
                    GetBlocks.class,
                    decoder -> new GetBlocks(decoder.readI64(), decoder.readU64(), decoder.readU64()))
            .register(3, Blocks.class, Blocks::readFrom, MAX_BLOCKS_LENGTH)
            .register(4, Unavailable.class, decoder -> new Unavailable(decoder.readI64()))
            .register(5, Proof.class, Proof::readFrom, BASE_LENGTH + MerkleProofs.MAX_PROOF_LENGTH * Hash.LENGTH)
            .register(6, GetStatus.class, decoder -> new GetStatus(decoder.readI64()))
            .register(
                    7,
                    Status.class,
                    decoder -> new Status(decoder.readI64(), Response.HistoryStatus.readFrom(decoder)),
                    BASE_LENGTH + Response.HistoryStatus.MAX_GAP_COUNT * (2 * Long.BYTES + 1));

    int MAX_BLOCK_COUNT = 1024;
    int CHECKPOINT_SPACING_BLOCKS = 32;

    /** A response ends with the block that reaches this length. */
    int TARGET_BATCH_BYTES = 1024 * 1024;

    long id();

    /** Returns the id of an encoded message without decoding the rest. */
    static long readId(Bytes encoded) {
        Decoder decoder = new Decoder(encoded);
        decoder.readU8();
        return decoder.readI64();
    }

    sealed interface Request extends HistoryMessage {}

    /** Asks for the snapshot before the peer's segment that holds {@code height}, which ends the requester's gap. The gap's leaves run from {@code firstIndex} to {@code endIndex}, exclusive. */
    record GetStart(long id, long height, long firstIndex, long endIndex) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(height).writeI64(firstIndex).writeI64(endIndex);
        }
    }

    /** A null {@code snapshot} stands for genesis. */
    record Start(long id, @Nullable Snapshot snapshot) implements HistoryMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeNullable(snapshot);
        }
    }

    record GetBlocks(long id, long firstHeight, long lastHeight) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeI64(firstHeight).writeI64(lastHeight);
        }
    }

    /** The first of the requested blocks, and some checkpoints of them. */
    record Blocks(long id, List<Block> blocks, List<CertifiedHeader> checkpoints) implements HistoryMessage {
        static Blocks readFrom(Decoder decoder) {
            // Decoded entries take up to 20 times their encoded length, so the message's own limit is too weak.
            long[] payloadBytes = {0};
            return new Blocks(
                    decoder.readI64(),
                    decoder.readList("block", MAX_BLOCK_COUNT, input -> {
                        FormatException.checkRange(
                                "payload bytes before a block", payloadBytes[0], 0, TARGET_BATCH_BYTES - 1);
                        Block block = Block.readFrom(input);
                        payloadBytes[0] += block.encodedPayload().length();
                        return block;
                    }),
                    decoder.readList("checkpoint", MAX_BLOCK_COUNT, CertifiedHeader::readFrom));
        }

        boolean isFull() {
            return blocks.size() == MAX_BLOCK_COUNT
                    || blocks.stream()
                                    .mapToLong(block -> block.encodedPayload().length())
                                    .sum()
                            >= TARGET_BATCH_BYTES;
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).writeList(blocks).writeList(checkpoints);
        }
    }

    record GetStatus(long id) implements Request {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id);
        }
    }

    record Status(long id, Response.HistoryStatus status) implements HistoryMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).write(status);
        }
    }

    record Unavailable(long id) implements HistoryMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id);
        }
    }

    /** Answers {@link GetStart} for a pruned segment: the inclusion proof of the leaf before the gap, in the tree at the gap's end. */
    record Proof(long id, Hash leafHash, List<Hash> proof) implements HistoryMessage {
        static Proof readFrom(Decoder decoder) {
            return new Proof(
                    decoder.readI64(),
                    decoder.readHash(),
                    decoder.readList("proof hash", MerkleProofs.MAX_PROOF_LENGTH, Decoder::readHash));
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(id).write(leafHash).writeList(proof);
        }
    }
}
