package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** The epoch and height of the newest anchor of each other shard. */
record AnchorTable(SortedTable rows) {
    static final AnchorTable EMPTY = fromSection(Section.EMPTY);

    private record Position(int epoch, long height) implements Encodable {
        static Position readFrom(Decoder decoder) {
            return new Position(decoder.readU32(), decoder.readU64());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(epoch).writeI64(height);
        }
    }

    static AnchorTable fromSection(Section section) {
        return new AnchorTable(new SortedTable(section, Integer.BYTES + Long.BYTES));
    }

    /** Compares the epoch first, so that a huge height forged with retired keys cannot block later anchors. */
    boolean isNewer(Checkpoint checkpoint) {
        Position newest = rows.findValue(checkpoint.origin().shard(), Position::readFrom);
        return newest == null
                || checkpoint.epoch() > newest.epoch
                || (checkpoint.epoch() == newest.epoch && checkpoint.height() > newest.height);
    }

    AnchorTable withCheckpoint(Checkpoint checkpoint) {
        return new AnchorTable(
                rows.withValue(checkpoint.origin().shard(), new Position(checkpoint.epoch(), checkpoint.height())));
    }
}
