package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;

/** Encoded bundles. The recipient parses {@code content} only if the sender has credit or was asked for them. */
public record LaneBatch(int epoch, Kind kind, Bytes content) implements LaneMessage {
    /** The largest bundle, its certificate and their framing. */
    public static final int MAX_CONTENT_BYTES = Limits.MAX_SUBMITTED_BUNDLE_BYTES + 4096;

    public enum Kind {
        /** A batch of the sender's lane. */
        BROADCAST,
        /** The leader's copy of such a batch. No quorum hides its loss. */
        LEADER_COPY,
        /** Bundles of any lane, in answer to {@link LaneDigests.Kind#REQUEST}. */
        REPLY
    }

    static LaneBatch readFrom(Decoder decoder) {
        return new LaneBatch(
                decoder.readU32(), decoder.readEnum(Kind.class), decoder.readBytes("content", MAX_CONTENT_BYTES));
    }

    @Override
    public Delivery getDelivery() {
        return kind == Kind.BROADCAST ? Delivery.LANE : Delivery.FORWARD;
    }

    @Override
    public Priority getPriority() {
        return kind == Kind.REPLY ? Priority.LIVE : Priority.FORWARD;
    }

    @Override
    public int getDataLength() {
        return content.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeEnum(kind).write(content);
    }
}
