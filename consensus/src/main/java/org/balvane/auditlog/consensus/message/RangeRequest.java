package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** Asks for committed headers from {@code firstHeight}. */
public record RangeRequest(long firstHeight) implements Message {

    static RangeRequest readFrom(Decoder decoder) {
        return new RangeRequest(decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(firstHeight);
    }
}
