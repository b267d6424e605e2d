package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/** Committed headers, in answer to a {@link RangeRequest} or to an outdated {@link Status}. */
public record RangeReply(CertifiedRange range) implements Message {
    /** A header has fewer than 400 bytes. */
    static final int MAX_HEADER_BYTES = 400 * CertifiedRange.MAX_ANCESTOR_COUNT;

    static RangeReply readFrom(Decoder decoder) {
        return new RangeReply(CertifiedRange.readFrom(decoder));
    }

    @Override
    public Priority getPriority() {
        return range.getHeaders().size() == 1 ? Priority.CONTROL : Priority.REPAIR;
    }

    @Override
    public int getDataLength() {
        return range.getHeaders().size() * HeaderReply.HEADER_BYTES
                + range.last().signatures().signers().size() * Signature.LENGTH;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(range);
    }
}
