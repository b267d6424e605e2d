package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.TaggedCodec;

/** A message between two replicas of a shard. */
public interface Message extends Encodable {
    TaggedCodec<Message> CODEC = new TaggedCodec<>("message");

    Delivery getDelivery();
}
