package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.SignedHeader;

/** A whole block from its leader. A term-start block follows its election on the same ordered connection. */
public record Proposal(SignedHeader header, Bytes payload) implements DisseminationMessage {

    static Proposal readFrom(Decoder decoder) {
        return new Proposal(SignedHeader.readFrom(decoder), decoder.readBytes("payload", Limits.MAX_PAYLOAD_BYTES));
    }

    @Override
    public Delivery getDelivery() {
        return payload.length() <= 128 * 1024 ? Delivery.FORWARD : Delivery.BULK;
    }

    @Override
    public Priority getPriority() {
        return header.header().isTermStart() ? Priority.CONTROL : Priority.LIVE;
    }

    @Override
    public int getDataLength() {
        return payload.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).write(payload);
    }
}
