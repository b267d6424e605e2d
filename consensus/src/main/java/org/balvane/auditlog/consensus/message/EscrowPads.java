package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;

/**
 * Secrets for the recipient alone: one pad for each of {@link #HEIGHT_COUNT} heights of a term, from {@code batchIndex}
 * times that count on. The sender's {@link EscrowCommit} for a height reveals that height's pad to everyone.
 */
public record EscrowPads(int epoch, long term, long batchIndex, Bytes pads) implements Message {
    public static final int HEIGHT_COUNT = 128;
    static final int MAX_PAD_LENGTH = 16;

    static EscrowPads readFrom(Decoder decoder) {
        return new EscrowPads(
                decoder.readU32(),
                decoder.readU64(),
                decoder.readU64(),
                decoder.readBytes("escrow pads", HEIGHT_COUNT * MAX_PAD_LENGTH).copy());
    }

    /** Pads are sent well ahead, and must not delay an election's messages. */
    @Override
    public Delivery getDelivery() {
        return Delivery.BULK;
    }

    @Override
    public int estimateWireBytes() {
        return Message.super.estimateWireBytes() + pads.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch).writeI64(term).writeI64(batchIndex).write(pads);
    }

    /** Leaves the secrets out of logs and traces. */
    @Override
    public String toString() {
        return "EscrowPads[epoch=" + epoch + ", term=" + term + ", batchIndex=" + batchIndex + "]";
    }
}
