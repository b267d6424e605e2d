package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;

/** A question or a statement about the bundles with these digests. */
public record LaneDigests(Kind kind, List<BundleDigest> digests) implements LaneMessage {
    public static final int MAX_DIGEST_COUNT = Limits.MAX_BLOCK_BUNDLE_COUNT;

    public enum Kind {
        /** Asks for the bundles. */
        REQUEST,
        /** The leader asks which of them the recipient holds. */
        QUERY,
        /** The answer to a query. */
        ACKNOWLEDGEMENT,
        /** Tells all nodes that the sender holds them, has verified them and finds them overdue. */
        OFFER,
        /** Tells the leader that the sender has broadcast them in its own lane. */
        REMINDER,
        /** The leader asks the sender of a reminder to broadcast them again. */
        REPEAT_REQUEST
    }

    static LaneDigests readFrom(Decoder decoder) {
        return new LaneDigests(
                decoder.readEnum(Kind.class), decoder.readList("digest", MAX_DIGEST_COUNT, BundleDigest::readFrom));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.FORWARD;
    }

    @Override
    public int getDataLength() {
        return digests.size() * BundleDigest.LENGTH;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeEnum(kind).writeList(digests);
    }
}
