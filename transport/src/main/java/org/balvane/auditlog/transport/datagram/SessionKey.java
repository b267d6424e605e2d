package org.balvane.auditlog.transport.datagram;

import java.security.SecureRandom;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;

/**
 * The secrets of one direction of a session. The sender draws them and passes them over the TLS control connection.
 *
 * @param token labels the sender's datagrams, so that only a host on the path can disturb their reassembly
 * @param key an AES-128 key
 */
public record SessionKey(long token, Bytes key) implements Encodable {
    private static final int KEY_LENGTH = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    public static SessionKey generate() {
        byte[] key = new byte[KEY_LENGTH];
        RANDOM.nextBytes(key);
        return new SessionKey(RANDOM.nextLong(), Bytes.wrap(key));
    }

    public static SessionKey readFrom(Decoder decoder) {
        FormatException.checkRange(
                "datagram version", decoder.readU8(), FragmentHeader.VERSION, FragmentHeader.VERSION);
        return new SessionKey(decoder.readI64(), decoder.readRaw(KEY_LENGTH));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(FragmentHeader.VERSION).writeI64(token).writeRaw(key);
    }

    @Override
    public String toString() {
        return "SessionKey";
    }
}
