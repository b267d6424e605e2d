package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ProducerId;

/** The leader lacks a producer's entries from {@code firstSequence} to {@code endSequence}, exclusive. */
public record ForwardRequest(ProducerId producer, long firstSequence, long endSequence) implements Message {

    static ForwardRequest readFrom(Decoder decoder) {
        return new ForwardRequest(ProducerId.readFrom(decoder), decoder.readU64(), decoder.readU64());
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(producer).writeI64(firstSequence).writeI64(endSequence);
    }
}
