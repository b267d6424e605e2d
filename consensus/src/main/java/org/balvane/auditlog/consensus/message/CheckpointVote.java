package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Signature;

/** The sender holds the committed block on disk. */
public record CheckpointVote(Checkpoint checkpoint, Signature signature) implements Message {

    static CheckpointVote readFrom(Decoder decoder) {
        return new CheckpointVote(Checkpoint.readFrom(decoder), Signature.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(checkpoint).write(signature);
    }
}
