package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.SignedHeader;

/** A whole block, in answer to a {@link PayloadRequest}. */
public record PayloadReply(SignedHeader header, Bytes payload) implements Message {

    static PayloadReply readFrom(Decoder decoder) {
        return new PayloadReply(SignedHeader.readFrom(decoder), decoder.readBytes("payload", Limits.MAX_PAYLOAD_BYTES));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.BULK;
    }

    @Override
    public Priority getPriority() {
        return Priority.CATCH_UP;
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
