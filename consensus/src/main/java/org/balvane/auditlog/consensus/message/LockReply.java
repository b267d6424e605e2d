package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The higher of the sender's lock and its checkpointed block. */
public record LockReply(long nonce, BlockId lock) implements Message {

    static LockReply readFrom(Decoder decoder) {
        return new LockReply(decoder.readI64(), BlockId.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(nonce).write(lock);
    }
}
