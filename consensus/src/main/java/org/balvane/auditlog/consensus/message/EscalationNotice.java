package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.ProducerId;

/** The sender times an escalation of this producer that ends at {@code endSequence}. A leader that lacks it requests it. */
public record EscalationNotice(ProducerId producer, long endSequence) implements Message {
    static EscalationNotice readFrom(Decoder decoder) {
        return new EscalationNotice(ProducerId.readFrom(decoder), decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(producer).writeI64(endSequence);
    }
}
