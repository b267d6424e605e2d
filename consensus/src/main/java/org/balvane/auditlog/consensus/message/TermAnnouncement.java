package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The proof of the sender's term. */
public record TermAnnouncement(TermProof proof) implements Message {

    static TermAnnouncement readFrom(Decoder decoder) {
        return new TermAnnouncement(TermProof.CODEC.readFrom(decoder));
    }

    @Override
    public int getDataLength() {
        return encode().length();
    }

    /** Every append waits for an election, and TCP on an idle connection needs a timeout to repair a lost packet. */
    @Override
    public Delivery getDelivery() {
        return proof instanceof TermProof.Elected ? Delivery.FORWARD : Delivery.CONTROL;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(TermProof.CODEC.tag(proof));
    }
}
