package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/** Committed headers. The requested and the unrequested form have separate tags, so that only a reply closes a request. */
public sealed interface RangeMessage extends Message permits RangeReply, RangeOffer {
    CertifiedRange range();

    @Override
    default Priority getPriority() {
        return range().getHeaders().size() == 1 ? Priority.CONTROL : Priority.REPAIR;
    }

    @Override
    default int getDataLength() {
        return range().getHeaders().size() * HeaderReply.HEADER_BYTES
                + range().last().signatures().signers().size() * Signature.LENGTH;
    }

    @Override
    default void writeTo(Encoder encoder) {
        encoder.write(range());
    }
}
