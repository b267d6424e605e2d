package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The sender has started. Its random {@code bootId} is also the nonce of the replies. */
public record RecoveryRequest(long bootId) implements Message {

    static RecoveryRequest readFrom(Decoder decoder) {
        return new RecoveryRequest(decoder.readI64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(bootId);
    }
}
