package org.balvane.auditlog.transport;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;

/**
 * The first frame in each direction.
 *
 * @param origin the cluster and shard of the node that accepts the connection
 * @param bootId identifies the sender's process
 * @param epoch the epoch that the sender has activated; only nodes exchange it. A receiver of configurations names the newest that it knows
 */
record Hello(Origin origin, Purpose purpose, long bootId, int epoch) implements Encodable {
    private static final int CLIENT_VERSION = 1;

    /** Frozen, like this encoding, so that adjacent releases connect. The ledger version selects the messages between nodes. */
    private static final int NODE_VERSION = 3;

    static Hello readFrom(Decoder decoder) {
        int version = FormatException.checkRange(
                "transport protocol version", decoder.readU16(), CLIENT_VERSION, NODE_VERSION);
        Hello hello = new Hello(
                Origin.readFrom(decoder),
                decoder.readEnum(Purpose.class),
                decoder.readI64(),
                version == NODE_VERSION ? decoder.readU32() : 0);
        if (version != hello.getVersion()) {
            throw new FormatException("transport protocol version is " + version + "; expected " + hello.getVersion()
                    + " on a " + hello.purpose() + " connection. The peer's release is too old");
        }
        return hello;
    }

    private int getVersion() {
        return purpose == Purpose.CLIENT ? CLIENT_VERSION : NODE_VERSION;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(getVersion()).write(origin).writeEnum(purpose).writeI64(bootId);
        if (purpose != Purpose.CLIENT) {
            encoder.writeU32(epoch);
        }
    }
}
