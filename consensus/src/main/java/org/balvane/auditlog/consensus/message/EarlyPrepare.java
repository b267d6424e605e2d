package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/**
 * A {@link Prepare} with the same signature, from a sender that has only the block's header. The block may be invalid,
 * and it may be that no honest node can obtain it.
 */
public record EarlyPrepare(BlockId block, Signature signature) implements Message {

    static EarlyPrepare readFrom(Decoder decoder) {
        return new EarlyPrepare(BlockId.readFrom(decoder), Signature.readFrom(decoder));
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
