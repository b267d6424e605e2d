package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** A control record for the log. */
public record RecordOffer(ControlRecord record) implements Message {

    static RecordOffer readFrom(Decoder decoder) {
        return new RecordOffer(ControlRecord.CODEC.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(ControlRecord.CODEC.tag(record));
    }
}
