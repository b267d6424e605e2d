package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Snapshot;

/** The answer to a {@link SnapshotRequest}. */
public record SnapshotReply(Snapshot snapshot) implements Message {
    static final int MAX_SNAPSHOT_BYTES = 33 * 1024 * 1024;

    static SnapshotReply readFrom(Decoder decoder) {
        return new SnapshotReply(Snapshot.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.BULK;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(snapshot);
    }
}
