package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Measures the path to its recipient, and reports what the sender has measured. Nothing in it is proven.
 *
 * @param sentMillis the sender's monotonic clock, which starts again with each {@code bootId}
 * @param sentCount the votes and chunks that the sender has sent to the recipient, modulo 2^31
 * @param echo the newest heartbeat from the recipient, if one has arrived
 * @param hopMillis the one-way delay and processing time of the sender's quorum
 * @param workMillis the time that the sender's own computations and writes take
 * @param pacingRate the rate at which the sender's uplink is paced, in bytes per millisecond
 */
public record Heartbeat(
        long bootId,
        long sentMillis,
        int sentCount,
        @Nullable Echo echo,
        long committedHeight,
        int hopMillis,
        int workMillis,
        int pacingRate)
        implements Message {
    /** The first three fields of a heartbeat, and the clock and counts of its recipient when it arrived. */
    public record Echo(
            long bootId, long sentMillis, int sentCount, long receivedMillis, int receivedCount, int receivedBytes)
            implements Encodable {
        static Echo readFrom(Decoder decoder) {
            return new Echo(
                    decoder.readI64(),
                    decoder.readU64(),
                    decoder.readU32(),
                    decoder.readU64(),
                    decoder.readU32(),
                    decoder.readU32());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(bootId)
                    .writeI64(sentMillis)
                    .writeU32(sentCount)
                    .writeI64(receivedMillis)
                    .writeU32(receivedCount)
                    .writeU32(receivedBytes);
        }
    }

    static Heartbeat readFrom(Decoder decoder) {
        return new Heartbeat(
                decoder.readI64(),
                decoder.readU64(),
                decoder.readU32(),
                decoder.readNullable(Echo::readFrom),
                decoder.readU64(),
                decoder.readU32(),
                decoder.readU32(),
                decoder.readU32());
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(bootId)
                .writeI64(sentMillis)
                .writeU32(sentCount)
                .writeNullable(echo)
                .writeI64(committedHeight)
                .writeU32(hopMillis)
                .writeU32(workMillis)
                .writeU32(pacingRate);
    }
}
