package org.balvane.auditlog.consensus.message;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.TaggedCodec;

/**
 * A proposal that names its bundles by digest. Consecutive references to one producer form one bundle of the payload.
 *
 * @param records the encoding of the payload without its bundles
 */
public record Manifest(SignedHeader header, Bytes records, List<Reference> references) implements LaneMessage {
    /** With both limits a manifest is a short message. A block with longer records is sent in chunks. */
    public static final int MAX_RECORD_BYTES = TaggedCodec.SHORT_MESSAGE_BYTES / 2;

    public static final int MAX_REFERENCE_COUNT = LaneDigests.MAX_DIGEST_COUNT;

    /** The last {@code entryCount} entries of a bundle that the leader received in {@code lane}. */
    public record Reference(int lane, BundleDigest digest, int entryCount) implements Encodable {
        private static final int LENGTH = 3 + BundleDigest.LENGTH;

        static Reference readFrom(Decoder decoder) {
            return new Reference(decoder.readU8(), BundleDigest.readFrom(decoder), decoder.readU16());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU8(lane).write(digest).writeU16(entryCount);
        }
    }

    static Manifest readFrom(Decoder decoder) {
        return new Manifest(
                SignedHeader.readFrom(decoder),
                decoder.readBytes("records", MAX_RECORD_BYTES),
                decoder.readList("reference", MAX_REFERENCE_COUNT, Reference::readFrom));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.LANE;
    }

    /** It must not wait behind the leader's own batches. */
    @Override
    public Priority getPriority() {
        return getDataLength() <= 2 * PACKET_BYTES ? Priority.CONTROL : Priority.FORWARD;
    }

    @Override
    public int getDataLength() {
        return records.length() + references.size() * Reference.LENGTH;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(header).write(records).writeList(references);
    }
}
