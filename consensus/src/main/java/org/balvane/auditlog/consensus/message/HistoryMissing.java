package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** The sender has committed {@code height} but cannot serve it. */
public record HistoryMissing(long height) implements Message {

    static HistoryMissing readFrom(Decoder decoder) {
        return new HistoryMissing(decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height);
    }
}
