package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Signature;

/** One erasure-coded piece of a batch, from the lane's owner to a relay, or from that relay to any node. */
public record LaneChunk(Hop hop, Descriptor batch, Signature signature, int index, List<Hash> proof, Bytes data)
        implements LaneMessage {
    public enum Hop {
        /** From the lane's owner. Its loss would affect all nodes. */
        TO_RELAY,
        /** No quorum hides the loss of the leader's copy. */
        TO_LEADER,
        TO_FOLLOWER
    }

    /** What the owner of {@code lane} signs, so that no relay can put bundles into that lane. */
    public record Descriptor(int epoch, int lane, int length, int dataChunkCount, int chunkCount, Hash chunkRoot)
            implements Encodable {
        public Descriptor {
            FormatException.checkRange("batch length", length, 1, LaneBatch.MAX_CONTENT_BYTES);
            FormatException.checkRange("chunkCount", chunkCount, 1, Limits.MAX_MEMBER_COUNT);
            FormatException.checkRange("dataChunkCount", dataChunkCount, 1, chunkCount);
        }

        static Descriptor readFrom(Decoder decoder) {
            return new Descriptor(
                    decoder.readU32(),
                    decoder.readU8(),
                    decoder.readU32(),
                    decoder.readU8(),
                    decoder.readU8(),
                    decoder.readHash());
        }

        public Bytes getSignedMessage(Origin origin) {
            return Domain.LANE_BATCH.createEncoder(origin).write(this).toBytes();
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(epoch)
                    .writeU8(lane)
                    .writeU32(length)
                    .writeU8(dataChunkCount)
                    .writeU8(chunkCount)
                    .write(chunkRoot);
        }
    }

    static LaneChunk readFrom(Decoder decoder) {
        return new LaneChunk(
                decoder.readEnum(Hop.class),
                Descriptor.readFrom(decoder),
                Signature.readFrom(decoder),
                decoder.readU8(),
                decoder.readList("proof", 8, Decoder::readHash),
                decoder.readBytes("data", LaneBatch.MAX_CONTENT_BYTES));
    }

    public LaneChunk withHop(Hop newHop) {
        return new LaneChunk(newHop, batch, signature, index, proof, data);
    }

    @Override
    public Delivery getDelivery() {
        return hop == Hop.TO_FOLLOWER ? Delivery.LANE : Delivery.FORWARD;
    }

    @Override
    public Priority getPriority() {
        return hop == Hop.TO_RELAY ? Priority.FORWARD : Priority.LIVE;
    }

    @Override
    public int getDataLength() {
        return data.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeEnum(hop)
                .write(batch)
                .write(signature)
                .writeU8(index)
                .writeList(proof)
                .write(data);
    }
}
