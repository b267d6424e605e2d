package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/** The sender validated the block and holds it on disk. */
public record Prepare(BlockId block, Signature signature) implements Message {

    static Prepare readFrom(Decoder decoder) {
        return new Prepare(BlockId.readFrom(decoder), Signature.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(block).write(signature);
    }
}
