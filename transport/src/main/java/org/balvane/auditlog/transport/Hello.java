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
 */
record Hello(Origin origin, Purpose purpose, long bootId) implements Encodable {
    static final int VERSION = 1;

    static Hello readFrom(Decoder decoder) {
        FormatException.checkRange("transport protocol version", decoder.readU16(), VERSION, VERSION);
        return new Hello(Origin.readFrom(decoder), decoder.readEnum(Purpose.class), decoder.readI64());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(VERSION).write(origin).writeEnum(purpose).writeI64(bootId);
    }
}
