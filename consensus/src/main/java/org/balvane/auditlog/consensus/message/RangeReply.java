package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;

/** The answer to a {@link RangeRequest}. */
public record RangeReply(CertifiedRange range) implements RangeMessage {
    /** A header has fewer than 400 bytes. */
    static final int MAX_HEADER_BYTES = 400 * CertifiedRange.MAX_ANCESTOR_COUNT;

    static RangeReply readFrom(Decoder decoder) {
        return new RangeReply(CertifiedRange.readFrom(decoder));
    }
}
