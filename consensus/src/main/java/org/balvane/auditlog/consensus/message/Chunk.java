package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.SignedHeader;

/**
 * One erasure-coded piece of a payload, with its Merkle path to the header's chunk root. The {@code data} of a received chunk is
 * valid only until the replica returns, so the replica copies what it keeps or sends.
 */
public record Chunk(SignedHeader header, int index, List<Hash> proof, Bytes data) implements DisseminationMessage {

    static Chunk readFrom(Decoder decoder) {
        return new Chunk(
                SignedHeader.readFrom(decoder),
                decoder.readU8(),
                decoder.readList("proof", 8, Decoder::readHash),
                decoder.readBytes("data", Limits.MAX_PAYLOAD_BYTES));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.CHUNK;
    }

    @Override
    public Priority getPriority() {
        return Priority.LIVE;
    }

    @Override
    public int getDataLength() {
        return data.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).writeU8(index).writeList(proof).write(data);
    }
}
