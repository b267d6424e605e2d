package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;

/** Asks for the evidence against {@code accused}. The receiver answers with a {@link RecordOffer} for each that it holds. */
public record EvidenceRequest(MemberSet accused) implements Message {

    static EvidenceRequest readFrom(Decoder decoder) {
        return new EvidenceRequest(MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(accused);
    }
}
