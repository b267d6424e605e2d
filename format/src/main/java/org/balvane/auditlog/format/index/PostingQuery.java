package org.balvane.auditlog.format.index;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/** Asks for the postings of {@code run} that have {@code prefix} and an offset of at least {@code firstOffset}. */
public record PostingQuery(RunId run, long prefix, int firstOffset) implements Encodable {
    public static PostingQuery readFrom(Decoder decoder) {
        return new PostingQuery(RunId.readFrom(decoder), decoder.readU64(), decoder.readU32());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(run).writeI64(prefix).writeU32(firstOffset);
    }
}
