package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** Asks for the receiver's newest snapshot, if it is above {@code knownHeight}. */
public record SnapshotRequest(long knownHeight) implements Message {

    static SnapshotRequest readFrom(Decoder decoder) {
        return new SnapshotRequest(decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(knownHeight);
    }
}
