package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Origin;

/** What a suspicion signs. {@code window} keeps suspicions from different times from being added up. */
public record Complaint(int epoch, long term, long window) implements Encodable {
    static Complaint readFrom(Decoder decoder) {
        return new Complaint(decoder.readU32(), decoder.readU64(), decoder.readU64());
    }

    public Bytes getSignedMessage(Origin origin) {
        return Domain.SUSPICION.createEncoder(origin).write(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeI64(window);
    }
}
