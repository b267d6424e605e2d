package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** Asks for the receiver's lock, on behalf of readers that arrived before this message was sent. */
public record LockRequest(long nonce) implements Message {

    static LockRequest readFrom(Decoder decoder) {
        return new LockRequest(decoder.readI64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(nonce);
    }
}
