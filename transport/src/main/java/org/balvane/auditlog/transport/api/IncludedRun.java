package org.balvane.auditlog.transport.api;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.merkle.RangeProof;

/** Consecutive entries of one producer at consecutive indexes, with one proof for all of them. */
public record IncludedRun(long firstSequence, long firstIndex, int entryCount, RangeProof proof) implements Encodable {
    public IncludedRun {
        FormatException.checkRange("run entry count", entryCount, 1, Limits.MAX_BLOCK_ENTRY_COUNT);
    }

    public static IncludedRun readFrom(Decoder decoder) {
        return new IncludedRun(decoder.readU64(), decoder.readU64(), decoder.readU32(), RangeProof.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(firstSequence)
                .writeI64(firstIndex)
                .writeU32(entryCount)
                .write(proof);
    }
}
