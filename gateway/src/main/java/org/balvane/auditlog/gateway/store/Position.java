package org.balvane.auditlog.gateway.store;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** The number of an entry among those that one spool has taken for one shard. It never changes, unlike a sequence number. */
public record Position(int spool, int shard, long number) implements Encodable {
    static Position readFrom(Decoder decoder) {
        return new Position(decoder.readU8(), decoder.readU16(), decoder.readU64());
    }

    /** Returns another position of the same queue. */
    Position withNumber(long otherNumber) {
        return new Position(spool, shard, otherNumber);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(spool).writeU16(shard).writeI64(number);
    }
}
