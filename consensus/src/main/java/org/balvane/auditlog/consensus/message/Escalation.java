package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/** A bundle that the leader has kept waiting. Receivers offer it to the leader and time its inclusion. */
public record Escalation(ClientCertificate certificate, Bundle bundle) implements Message {

    public static Escalation readFrom(Decoder decoder) {
        return new Escalation(ClientCertificate.readFrom(decoder), Bundle.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.BULK;
    }

    @Override
    public Priority getPriority() {
        return Priority.REPAIR;
    }

    @Override
    public int getDataLength() {
        return bundle.getEncodedLength();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(certificate).write(bundle);
    }
}
