package org.balvane.auditlog.node.relay;

import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.TaggedCodec;

/** A message between one member's nodes in two shards. The connection's hello message carries the version. */
public sealed interface SiblingMessage extends Encodable {
    TaggedCodec<SiblingMessage> CODEC = new TaggedCodec<SiblingMessage>(
                    "sibling message", TaggedCodec.SHORT_MESSAGE_BYTES)
            .register(0, Progress.class, decoder -> new Progress(CertifiedHeader.readFrom(decoder)))
            .register(
                    1,
                    Offer.class,
                    decoder -> new Offer(ControlRecord.CODEC.readFrom(decoder)),
                    Limits.MAX_CONFIGURATION_BYTES);

    /** The sender's newest checkpoint. Its header shows which bans and configurations the sender's log holds. */
    record Progress(CertifiedHeader checkpoint) implements SiblingMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(checkpoint);
        }
    }

    /** Evidence, a configuration or a revocation that the recipient's log may lack. */
    record Offer(ControlRecord record) implements SiblingMessage {
        @Override
        public void writeTo(Encoder encoder) {
            encoder.write(ControlRecord.CODEC.tag(record));
        }
    }
}
