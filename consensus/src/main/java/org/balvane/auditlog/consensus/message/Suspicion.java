package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/** A request to end a term. The signature does not cover {@code cause}, which only informs operators. */
public record Suspicion(Complaint complaint, TermEndCause cause, Signature signature) implements Message {

    static Suspicion readFrom(Decoder decoder) {
        return new Suspicion(
                Complaint.readFrom(decoder), decoder.readEnum(TermEndCause.class), Signature.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(complaint).writeEnum(cause).write(signature);
    }
}
