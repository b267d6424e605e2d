package org.balvane.auditlog.gateway.store;

import java.security.MessageDigest;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;

/**
 * Identifies a request or a record across retries.
 *
 * @param keyHash covers the caller and its idempotency key
 * @param contentHash covers the routing keys and data of the request's entries, before sealing
 * @param earlierContentHash what release 0.2.0 stored for the same request, which covers one key of each record
 * @param fallbacks other identities under which the same record may have been taken. They are looked up, and never stored
 * @param aliases further identities that are stored with this one, for the fallbacks of others. Once one is stored, {@code fallbacks} no longer apply
 */
public record Idempotency(
        Hash keyHash,
        Hash contentHash,
        Hash earlierContentHash,
        List<Idempotency> fallbacks,
        List<Idempotency> aliases) {
    private static final int TYPICAL_IDENTITY_BYTES = 80;

    public Idempotency(Hash keyHash, Hash contentHash, Hash earlierContentHash) {
        this(keyHash, contentHash, earlierContentHash, List.of(), List.of());
    }

    /** Returns the identity of a group that stores {@code value} with its entries, until those expire. */
    public static Idempotency createValue(Hash keyHash, Hash value) {
        return new Idempotency(keyHash, value, value);
    }

    public Idempotency withAlternatives(List<Idempotency> newFallbacks, List<Idempotency> newAliases) {
        return new Idempotency(keyHash, contentHash, earlierContentHash, newFallbacks, newAliases);
    }

    /** Identifies the response to the request under this key that was received as {@code requestHash}, however that is parsed. */
    public Idempotency computeForResponse(Hash requestHash) {
        return fromEncoded(new Encoder(TYPICAL_IDENTITY_BYTES)
                .writeString("")
                .writeString("response")
                .write(keyHash)
                .write(requestHash));
    }

    /**
     * Identifies a record that holds a unique id by all of its {@code data}, so that a caller that reuses an id for
     * another record loses nothing. No request has the empty idempotency key.
     */
    public static Idempotency computeForRecord(String caller, Bytes data) {
        return fromEncoded(new Encoder(TYPICAL_IDENTITY_BYTES)
                .writeString(caller)
                .writeString("")
                .write(Hash.compute(data)));
    }

    /** Identifies a record without an id by its {@code data} and by this record, which precedes it in its batch. */
    public Idempotency computeSuccessor(Bytes data) {
        return fromEncoded(new Encoder(TYPICAL_IDENTITY_BYTES)
                .writeString("")
                .write(keyHash)
                .write(Hash.compute(data)));
    }

    /** Identifies the entry that stores this record under {@code routingKey}. */
    public Idempotency computeForKey(Bytes routingKey) {
        return fromEncoded(new Encoder(TYPICAL_IDENTITY_BYTES)
                        .writeString("")
                        .writeString("key")
                        .write(keyHash)
                        .write(Hash.compute(routingKey)))
                .withAlternatives(computeForKey(fallbacks, routingKey), computeForKey(aliases, routingKey));
    }

    private static List<Idempotency> computeForKey(List<Idempotency> identities, Bytes routingKey) {
        return identities.isEmpty()
                ? identities
                : identities.stream()
                        .map(identity -> identity.computeForKey(routingKey))
                        .toList();
    }

    /** Returns what identifies entry {@code ordinal} of this request or record at every gateway that knows the caller's {@code secret}. */
    public Hash identifyEntry(Hash secret, int ordinal) {
        return Hash.compute(new Encoder(3 * Hash.LENGTH + Integer.BYTES)
                .write(secret)
                .write(keyHash)
                .write(contentHash)
                .writeU32(ordinal)
                .toBytes());
    }

    /** Matches only a request that release 0.2.0 stored. */
    public Idempotency withOnlyEarlierHash() {
        return new Idempotency(keyHash, earlierContentHash, earlierContentHash);
    }

    boolean hasContentHash(Hash stored) {
        return stored.equals(contentHash) || stored.equals(earlierContentHash);
    }

    private static Idempotency fromEncoded(Encoder identity) {
        Hash hash = Hash.compute(identity.toBytes());
        return new Idempotency(hash, hash, hash);
    }

    /** {@code entries} has one element for each record, and {@code routingKeys} encodes every key of each. */
    public static Idempotency compute(String caller, String idempotencyKey, List<Entry> entries, Bytes routingKeys) {
        MessageDigest content = Hash.createDigest();
        for (Entry entry : entries) {
            // The entry's encoding, without a copy of its data.
            content.update(new Encoder(entry.getEncodedLength() - entry.data().length())
                    .writeU16(entry.key().length())
                    .writeRaw(entry.key())
                    .writeU32(entry.data().length())
                    .toBytes()
                    .array());
            content.update(
                    entry.data().array(), entry.data().offset(), entry.data().length());
        }
        Hash entriesHash = Hash.fromBytes(Bytes.wrap(content.digest()));
        return new Idempotency(
                Hash.compute(new Encoder(TYPICAL_IDENTITY_BYTES)
                        .writeString(caller)
                        .writeString(idempotencyKey)
                        .toBytes()),
                Hash.compute(new Encoder(TYPICAL_IDENTITY_BYTES)
                        .write(entriesHash)
                        .writeRaw(routingKeys)
                        .toBytes()),
                entriesHash);
    }
}
