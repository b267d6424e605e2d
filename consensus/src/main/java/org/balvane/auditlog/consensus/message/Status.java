package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** How far the sender has come. A receiver that is further answers with proofs. */
public record Status(long bootId, int epoch, long term, boolean hasElection, long certifiedHeight, long committedHeight)
        implements Message {

    static Status readFrom(Decoder decoder) {
        return new Status(
                decoder.readI64(),
                decoder.readU32(),
                decoder.readU64(),
                decoder.readBoolean(),
                decoder.readU64(),
                decoder.readU64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(bootId)
                .writeU32(epoch)
                .writeI64(term)
                .writeBoolean(hasElection)
                .writeI64(certifiedHeight)
                .writeI64(committedHeight);
    }
}
