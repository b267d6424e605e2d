package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;

/** Asks for the data chunks of a block at {@code chunkIndexes}, or for the whole block if that set is empty. */
public record PayloadRequest(long height, Hash hash, MemberSet chunkIndexes) implements Message {

    static PayloadRequest readFrom(Decoder decoder) {
        return new PayloadRequest(decoder.readU64(), decoder.readHash(), MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash).write(chunkIndexes);
    }
}
