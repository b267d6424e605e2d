package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/** A verified bundle for the leader of a term. {@code certificate} is null if the log has registered it. */
public record Forward(int epoch, long term, @Nullable ClientCertificate certificate, Bundle bundle) implements Message {

    static Forward readFrom(Decoder decoder) {
        return new Forward(
                decoder.readU32(),
                decoder.readU64(),
                decoder.readNullable(ClientCertificate::readFrom),
                Bundle.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.FORWARD;
    }

    @Override
    public Priority getPriority() {
        return Priority.FORWARD;
    }

    @Override
    public int getDataLength() {
        return bundle.getEncodedLength();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeNullable(certificate).write(bundle);
    }
}
