package org.balvane.auditlog.gateway.store;

import java.security.SecureRandom;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;

/**
 * The random bits with which every session nonce of one {@link ShardQueue} starts. A copy of the store has the same tag, so the log shows
 * whether a later version of a restored store wrote a session, or another gateway did.
 */
record StoreTag(long bits) implements Encodable {
    /** The remaining bits of a nonce, which tell the sessions of two copies apart. */
    private static final int SESSION_BIT_COUNT = 40;

    private static final SecureRandom RANDOM = new SecureRandom();

    static StoreTag generateTag() {
        return new StoreTag(RANDOM.nextLong() >>> SESSION_BIT_COUNT);
    }

    static StoreTag readFrom(Decoder decoder) {
        return new StoreTag(decoder.readI64());
    }

    long generateNonce() {
        return bits << SESSION_BIT_COUNT | RANDOM.nextLong() >>> (Long.SIZE - SESSION_BIT_COUNT);
    }

    /** {@code leaf} must be the first of a session. */
    boolean isTagOf(Leaf leaf) {
        return leaf.previousLeafHash().word3() >>> SESSION_BIT_COUNT == bits;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(bits);
    }
}
