package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;

/** Asks for a whole block. */
public record PayloadRequest(long height, Hash hash) implements Message {
    static PayloadRequest readFrom(Decoder decoder) {
        return new PayloadRequest(decoder.readU64(), decoder.readHash());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash);
    }
}
