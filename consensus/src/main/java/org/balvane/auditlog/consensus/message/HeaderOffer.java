package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.SignedHeader;

/** A signed header that the sender's log has passed without committing it. Receivers look for a conflicting one. */
public record HeaderOffer(SignedHeader header) implements Message {
    static HeaderOffer readFrom(Decoder decoder) {
        return new HeaderOffer(SignedHeader.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header);
    }
}
