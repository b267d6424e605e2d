package org.balvane.auditlog.gateway.http;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.gateway.store.Idempotency;
import org.balvane.auditlog.gateway.store.Spool;
import org.jspecify.annotations.Nullable;

/**
 * One record of a request.
 *
 * @param entries the record under each of its routing keys, before sealing
 * @param hashedEntry stands for the record in the hash that is stored with an {@code Idempotency-Key}. Those hashes
 *     outlast an upgrade, so it must not change when the gateway learns to find more keys in a record
 * @param identity identifies the record across requests by its stored bytes, or null. Its salts derive from it
 * @param receivedIdentity identifies it by the received bytes too, or null
 * @param classifier gives the class that each entry declares
 */
record KeyedRecord(
        List<Entry> entries,
        Entry hashedEntry,
        @Nullable Idempotency identity,
        @Nullable Idempotency receivedIdentity,
        Function<Entry, EntryClass> classifier) {
    /** Creates a record under {@code keys} or, if there are none, under {@code hashedKey}. */
    static KeyedRecord create(Bytes data, List<Bytes> keys, Bytes hashedKey, @Nullable Idempotency identity) {
        Entry hashedEntry = new Entry(hashedKey, data);
        return new KeyedRecord(
                keys.isEmpty() || keys.equals(List.of(hashedKey))
                        ? List.of(hashedEntry)
                        : keys.stream()
                                .distinct()
                                .map(key -> new Entry(key, data))
                                .toList(),
                hashedEntry,
                identity,
                null,
                EntryClass::classifyRecord);
    }

    KeyedRecord withClassifier(Function<Entry, EntryClass> newClassifier) {
        return new KeyedRecord(entries, hashedEntry, identity, receivedIdentity, newClassifier);
    }

    KeyedRecord withReceivedIdentity(@Nullable Idempotency newIdentity) {
        return new KeyedRecord(
                entries, hashedEntry, identity, Objects.equals(newIdentity, identity) ? null : newIdentity, classifier);
    }

    /** Replaces the data under each key of {@code references}. */
    KeyedRecord withReferences(Map<Bytes, Bytes> references) {
        return references.isEmpty()
                ? this
                : new KeyedRecord(
                        entries.stream()
                                .map(entry ->
                                        new Entry(entry.key(), references.getOrDefault(entry.key(), entry.data())))
                                .toList(),
                        hashedEntry,
                        identity,
                        receivedIdentity,
                        classifier);
    }

    /** Returns the length of the data under all keys but the first. */
    long computeCopiedLength() {
        long length = 0;
        for (int index = 1; index < entries.size(); index++) {
            length += entries.get(index).data().length();
        }
        return length;
    }

    @Nullable
    Idempotency identifyEntry(Entry entry) {
        return identity == null ? null : identity.computeForKey(entry.key());
    }

    /** Returns {@code sealed}, the group of {@code entry}, such that it is not taken if either identity is known. */
    Spool.Group identifyGroup(Entry entry, Spool.Group sealed, @Nullable Idempotency entryIdentity) {
        if (receivedIdentity == null || identity == null) {
            return sealed.withIdentity(entryIdentity);
        }
        return sealed.withIdentity(receivedIdentity.keyHash().equals(identity.keyHash()) ? null : entryIdentity)
                .withIdentity(receivedIdentity.computeForKey(entry.key()));
    }
}
