package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** Asks for the signed header of a recent block and for its ancestors above {@code knownHeight}. */
public record HeaderRequest(long height, Hash hash, long knownHeight) implements Message {

    static HeaderRequest readFrom(Decoder decoder) {
        return new HeaderRequest(decoder.readU64(), decoder.readHash(), decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash).writeI64(knownHeight);
    }
}
