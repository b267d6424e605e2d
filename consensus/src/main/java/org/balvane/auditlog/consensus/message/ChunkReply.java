package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;

/** A data chunk without a Merkle path, in answer to a {@link ChunkRequest}. */
public record ChunkReply(long height, Hash hash, int index, Bytes data) implements DisseminationMessage {

    static ChunkReply readFrom(Decoder decoder) {
        return new ChunkReply(
                decoder.readU64(),
                decoder.readHash(),
                decoder.readU8(),
                decoder.readBytes("data", Limits.MAX_PAYLOAD_BYTES));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.FORWARD;
    }

    @Override
    public Priority getPriority() {
        return Priority.REPAIR;
    }

    @Override
    public int getDataLength() {
        return data.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash).writeU8(index).write(data);
    }
}
