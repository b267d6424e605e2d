package org.balvane.auditlog.storage;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** An offset in the open segment that starts after {@code startHeight}. */
record LogPosition(long startHeight, long offset) implements Encodable {
    static final LogPosition ZERO = new LogPosition(0, 0);

    static LogPosition readFrom(Decoder decoder) {
        return new LogPosition(decoder.readU64(), decoder.readU64());
    }

    boolean isAfter(LogPosition other) {
        return startHeight != other.startHeight ? startHeight > other.startHeight : offset > other.offset;
    }

    /** Returns how much of the open segment that starts after {@code segmentStartHeight} this position covers. */
    long getOffsetIn(long segmentStartHeight) {
        return segmentStartHeight == startHeight ? offset : 0;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(startHeight).writeI64(offset);
    }
}
