package org.balvane.auditlog.client.seal;

import java.nio.ByteBuffer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;

/** Turns routing keys into tags that only holders of the member's secret can compute. Thread-safe. */
public final class KeyTagger {
    private static final int DIGEST_LENGTH = 16;

    /** It starts with a byte that no UTF-8 key has, so the id is no part of a key's tag. */
    private static final Bytes ID_INFO = Entry.SEALED_PREFIX;

    private final Bytes secret;
    private final int shardCount;
    private final int secretId;

    KeyTagger(Bytes secret, int shardCount) {
        this.secret = secret;
        this.shardCount = shardCount;
        secretId = Primitives.computeHmac(secret, ID_INFO).asByteBuffer().getInt() >>> 1 | 1;
    }

    /** Returns a public name for the secret, above 0, by which a reader knows whether it can compute an entry's tag. */
    public int getSecretId() {
        return secretId;
    }

    /** Returns whether {@code key} has the form of a tag. The first byte of its counter is 0, for any number of shards. */
    static boolean isTag(Bytes key) {
        return key.length() == DIGEST_LENGTH + Integer.BYTES && key.array()[key.offset() + DIGEST_LENGTH] == 0;
    }

    /**
     * Returns the key's truncated HMAC, followed by the lowest counter with which the tag routes to the key's own shard.
     * So all entries with one key have one order, whichever member seals them.
     */
    public Bytes computeTag(Bytes key) {
        int shard = Entry.computeShard(key, shardCount);
        ByteBuffer tag = ByteBuffer.allocate(DIGEST_LENGTH + Integer.BYTES)
                .put(Primitives.computeHmac(secret, key).slice(0, DIGEST_LENGTH).asByteBuffer());
        for (int counter = 1; Entry.computeShard(Bytes.wrap(tag.array()), shardCount) != shard; counter++) {
            tag.putInt(DIGEST_LENGTH, counter);
        }
        return Bytes.wrap(tag.array());
    }

    /** The salt covers the whole entry, so one session never encrypts two contents under one key. {@code identity} must be a hash. */
    Bytes computeSalt(Entry entry, Bytes identity) {
        Bytes key = new Encoder(secret.length() + identity.length())
                .writeRaw(secret)
                .writeRaw(identity)
                .toBytes();
        Bytes keyLength =
                new Encoder(Short.BYTES).writeU16(entry.key().length()).toBytes();
        return Primitives.computeHmac(key, keyLength, entry.key(), entry.data()).slice(0, SealedData.SALT_LENGTH);
    }
}
