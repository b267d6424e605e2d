package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;

/** The answer to a {@link RangeRequest}. */
public record RangeReply(CertifiedRange range) implements RangeMessage {

    static RangeReply readFrom(Decoder decoder) {
        return new RangeReply(CertifiedRange.readFrom(decoder));
    }
}
