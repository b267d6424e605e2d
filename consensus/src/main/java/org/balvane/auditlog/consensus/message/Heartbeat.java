package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Measures the path to its recipient, and reports what the sender has measured. Nothing in it is proven.
 *
 * @param sentMillis the sender's monotonic clock, which starts again with each {@code bootId}
 *
 * @param echo the newest heartbeat from the recipient, if one has arrived
 * @param hopMillis the one-way delay and processing time of the sender's quorum, without its slowest member
 * @param workMillis the time that the sender's own computations and writes take
 * @param loopDelayMicros how long an event waits for the sender's processors
 * @param pacingRate the rate at which the sender's uplink is paced, in bytes per millisecond
 * @param isSaturated whether the sender needs all of that rate
 */
public record Heartbeat(
        long bootId,
        long sentMillis,

        @Nullable Echo echo,
        long committedHeight,
        int hopMillis,
        int workMillis,
        int loopDelayMicros,
        int pacingRate,
        boolean isSaturated)
        implements Message {
    /** The first two fields of a heartbeat, when it arrived, and the bytes that had arrived from its sender by then, modulo 2^31. */
    public record Echo(long bootId, long sentMillis, long receivedMillis, int receivedBytes) implements Encodable {
        static Echo readFrom(Decoder decoder) {
            return new Echo(decoder.readI64(), decoder.readU64(), decoder.readU64(), decoder.readU32());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeI64(bootId)
                    .writeI64(sentMillis)
                    .writeI64(receivedMillis)
                    .writeU32(receivedBytes);
        }
    }

    static Heartbeat readFrom(Decoder decoder) {
        return new Heartbeat(
                decoder.readI64(),
                decoder.readU64(),
                decoder.readNullable(Echo::readFrom),
                decoder.readU64(),
                decoder.readU32(),
                decoder.readU32(),
                decoder.readU32(),
                decoder.readU32(),
                decoder.readBoolean());
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.PROBE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(bootId)
                .writeI64(sentMillis)
                .writeNullable(echo)
                .writeI64(committedHeight)
                .writeU32(hopMillis)
                .writeU32(workMillis)
                .writeU32(loopDelayMicros)
                .writeU32(pacingRate)
                .writeBoolean(isSaturated);
    }
}
