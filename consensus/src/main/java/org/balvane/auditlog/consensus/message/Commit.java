package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The sender has synced a lock on the block. It also counts for the block's ancestors of the same term. */
public record Commit(BlockId block) implements Message {

    static Commit readFrom(Decoder decoder) {
        return new Commit(BlockId.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(block);
    }
}
