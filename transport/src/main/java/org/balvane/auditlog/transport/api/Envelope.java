package org.balvane.auditlog.transport.api;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.TaggedCodec;

/**
 * One frame between a client and a node: the protocol version, a request number and a tagged message.
 *
 * @param requestId chosen by the client and repeated in the response; {@link #NO_REQUEST} in a notification
 */
public record Envelope<T extends Encodable>(long requestId, T message) {
    public static final int VERSION = 1;
    public static final long NO_REQUEST = 0;

    /** What a frame of any release starts with. */
    public record Header(long requestId, int tag) {}

    public static Header decodeHeader(Bytes frame) {
        Decoder decoder = new Decoder(frame);
        return new Header(readRequestId(decoder), decoder.readU8());
    }

    public static <T extends Encodable> Envelope<T> decode(Bytes frame, TaggedCodec<T> codec) {
        return Decoder.decode(frame, decoder -> new Envelope<>(readRequestId(decoder), codec.readFrom(decoder)));
    }

    private static long readRequestId(Decoder decoder) {
        FormatException.checkRange("client protocol version", decoder.readU8(), VERSION, VERSION);
        return decoder.readU64();
    }

    public Bytes encode(TaggedCodec<T> codec) {
        int bulkLength = switch (message) {
            case Request.Append append -> append.bundle().getEncodedLength();
            case Response.Page page -> page.estimateLength();
            default -> 0;
        };
        return new Encoder(256 + bulkLength)
                .writeU8(VERSION)
                .writeI64(requestId)
                .write(codec.tag(message))
                .toBytes();
    }
}
