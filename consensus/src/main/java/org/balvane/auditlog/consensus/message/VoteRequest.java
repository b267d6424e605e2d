package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Encoder;

/** Asks for the receiver's newest votes, because the sender is a few votes short of a quorum. */
public record VoteRequest() implements Message {
    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {}
}
