package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;

/** At most {@link HeaderReply#MAX_HEADER_COUNT} recent headers, in answer to an outdated {@link Status}. */
public record RangeOffer(CertifiedRange range) implements RangeMessage {
    static RangeOffer readFrom(Decoder decoder) {
        return new RangeOffer(CertifiedRange.readFrom(decoder));
    }
}
