package org.balvane.auditlog.client.seal;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.balvane.auditlog.client.LogEntry;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.SealHeader;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.jspecify.annotations.Nullable;

/** Opens the entries that are sealed for one of its identities. Thread-safe. */
public final class Opener {
    public static final Opener EMPTY = new Opener(List.of());

    private static final int MAX_CACHED_SESSION_COUNT = 4096;

    private final Map<Bytes, AsymmetricCipherKeyPair> keyPairsById = new HashMap<>();
    private final Map<Bytes, Optional<Bytes>> sessionKeys = new ConcurrentHashMap<>();

    Opener(List<AsymmetricCipherKeyPair> keyPairs) {
        keyPairs.forEach(pair -> keyPairsById.put(WrappedKey.computeRecipientId(getPublicKey(pair)), pair));
    }

    static Bytes getPublicKey(AsymmetricCipherKeyPair keyPair) {
        return Bytes.wrap(Primitives.createHpke().serializePublicKey(keyPair.getPublic()));
    }

    /** Returns whether an identity has one of the concatenated {@code recipientIds}. */
    public boolean isRecipient(Bytes recipientIds) {
        int length = SealHeader.RECIPIENT_ID_LENGTH;
        return IntStream.range(0, recipientIds.length() / length)
                .anyMatch(position -> keyPairsById.containsKey(recipientIds.slice(position * length, length)));
    }

    /** Returns what this reader can see of a stored entry. Any member can append a malformed one, so it never throws. */
    public EntryView open(LogEntry entry) {
        return open(entry.getLeaf().key(), entry.getData(), entry.getAuthor());
    }

    /** Opens bytes whose producer is unknown, so it cannot tell an entry from another member's copy of it. */
    public EntryView open(Bytes key, Bytes data) {
        return open(key, data, null);
    }

    /** An entry that names another author than a non-null {@code appender} is invalid. */
    public EntryView open(Bytes key, Bytes data, @Nullable Author appender) {
        if (!Entry.isSealed(data)) {
            return new EntryView(EntryView.Seal.NONE, key, data);
        }
        try {
            SealedData sealed = SealedData.parse(data);
            Bytes entryKey = findEntryKey(sealed);
            if (entryKey == null) {
                return new EntryView(EntryView.Seal.CLOSED, key, data);
            }
            Entry original = sealed.open(entryKey, appender == null ? null : List.of(appender));
            return new EntryView(
                    sealed.hasAuthor() ? EntryView.Seal.OPENED : EntryView.Seal.AUTHOR_UNVERIFIED,
                    original.key(),
                    original.data());
        } catch (FormatException | VerificationException e) {
            return new EntryView(EntryView.Seal.INVALID, key, data);
        }
    }

    /** Returns whether {@link #open} would find the stored {@code data} closed, without decrypting it. */
    public boolean isClosed(Bytes data) {
        try {
            return Entry.isSealed(data) && findEntryKey(SealedData.parse(data)) == null;
        } catch (FormatException _) {
            return false;
        }
    }

    /** Returns the key of this one entry, or null if it is not sealed for any identity. */
    @Nullable
    Bytes findEntryKey(SealedData sealed) {
        for (WrappedKey wrapped : sealed.wrappedKeys()) {
            AsymmetricCipherKeyPair keyPair = keyPairsById.get(wrapped.recipientId());
            if (keyPair == null) {
                continue;
            }
            if (sessionKeys.size() >= MAX_CACHED_SESSION_COUNT) {
                sessionKeys.clear();
            }
            Optional<Bytes> sessionKey =
                    sessionKeys.computeIfAbsent(wrapped.encode(), _ -> Optional.ofNullable(wrapped.unwrap(keyPair)));
            if (sessionKey.isPresent()) {
                return SealedData.deriveEntryKey(sessionKey.get(), sealed.salt());
            }
        }
        return null;
    }
}
