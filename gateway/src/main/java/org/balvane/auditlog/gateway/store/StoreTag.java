package org.balvane.auditlog.gateway.store;

import java.security.SecureRandom;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Leaf;
import org.jspecify.annotations.Nullable;

/**
 * The random bits with which every session nonce of one {@link ShardQueue} starts. A copy of the store has the same tag, so the log shows
 * whether another version of this store wrote a session, or another gateway did.
 */
public record StoreTag(long bits) implements Encodable {
    /** The remaining bits of a nonce, which tell the sessions of two copies apart. */
    private static final int SESSION_BIT_COUNT = 40;

    /** The largest value of {@link #bits}. */
    public static final int MAX_BITS = (1 << (Long.SIZE - SESSION_BIT_COUNT)) - 1;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** The result is not 0, which is the tag of a first leaf without a nonce. */
    public static StoreTag generateTag() {
        return new StoreTag(1 + RANDOM.nextInt(MAX_BITS));
    }

    /** Returns null until a session of the queue has had a tag. */
    static @Nullable StoreTag find(Database database, int spool, int shard) {
        Bytes stored = database.find(Database.Table.DEFAULT, Progress.encodeTagKey(spool, shard));
        return stored == null ? null : Decoder.decode(stored, StoreTag::readFrom);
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
