package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;

/** The block at {@code height} names bundles of {@code lanes} that the sender has not received. */
public record LaneComplaint(long height, Hash hash, MemberSet lanes) implements LaneMessage {
    static LaneComplaint readFrom(Decoder decoder) {
        return new LaneComplaint(decoder.readU64(), decoder.readHash(), MemberSet.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash).write(lanes);
    }
}
