package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.SignedHeader;

/** Signed headers, each followed by its parent. */
public record HeaderReply(List<SignedHeader> headers) implements Message {
    /** About the length of a signed header, and more than that of any unsigned one. */
    public static final int HEADER_BYTES = 400;

    public static final int MAX_HEADER_COUNT = 64;

    static HeaderReply readFrom(Decoder decoder) {
        return new HeaderReply(decoder.readList("headers", MAX_HEADER_COUNT, SignedHeader::readFrom));
    }

    @Override
    public Priority getPriority() {
        return Priority.REPAIR;
    }

    @Override
    public int getDataLength() {
        return headers.size() * HEADER_BYTES;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(headers);
    }
}
