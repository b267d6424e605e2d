package org.balvane.auditlog.client.seal;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.EntryClass;
import org.jspecify.annotations.Nullable;

/** A session key, encrypted for a fixed set of recipients. Thread-safe. */
public final class SealingSession {
    private static final Bytes SALT_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 salt key");

    private final Bytes sessionKey;
    private final Bytes sessionHeader;
    private final Bytes saltKey;
    private final KeyTagger tagger;
    private final Bytes authorId;

    private SealingSession(Bytes sessionKey, Bytes sessionHeader, KeyTagger tagger, Bytes authorId) {
        this.sessionKey = sessionKey;
        this.sessionHeader = sessionHeader;
        this.saltKey = Primitives.expandKey(sessionKey, SALT_KEY_INFO, Primitives.KEY_LENGTH);
        this.tagger = tagger;
        this.authorId = SealedData.namesAuthor(sessionHeader) ? authorId : Bytes.EMPTY;
    }

    static SealingSession start(List<Bytes> recipients, KeyTagger tagger, Bytes authorId) {
        Bytes sessionKey = Primitives.generateRandom(Primitives.KEY_LENGTH);
        List<WrappedKey> wrappedKeys = recipients.stream()
                .map(recipient -> WrappedKey.wrap(sessionKey, recipient))
                .toList();
        return new SealingSession(sessionKey, SealedData.encodeSessionHeader(wrappedKeys), tagger, authorId);
    }

    static SealingSession importSecret(Bytes secret, KeyTagger tagger, Bytes authorId) {
        Decoder decoder = new Decoder(secret);
        Bytes sessionKey = decoder.readRaw(Primitives.KEY_LENGTH);
        Bytes sessionHeader = SealedData.readSessionHeader(decoder);
        // Under another author the same entries would be other bytes, and so be saved again.
        if (SealedData.namesAuthor(sessionHeader)
                && !decoder.readRaw(Author.ID_LENGTH).equals(authorId)) {
            throw new FormatException(
                    "the sealing session was exported by another member, or before this one rejoined"
                            + " the cluster, so its entries cannot be repeated; check the log for them, and submit only the rest");
        }
        return new SealingSession(sessionKey, sessionHeader, tagger, authorId);
    }

    /** Reads one result of {@link #exportSecret}. */
    static Bytes readSecret(Decoder decoder) {
        Bytes sessionKey = decoder.readRaw(Primitives.KEY_LENGTH);
        Bytes sessionHeader = SealedData.readSessionHeader(decoder);
        return encodeSecret(
                sessionKey,
                sessionHeader,
                decoder.readRaw(SealedData.namesAuthor(sessionHeader) ? Author.ID_LENGTH : 0));
    }

    private static Bytes encodeSecret(Bytes sessionKey, Bytes sessionHeader, Bytes authorId) {
        return new Encoder()
                .writeRaw(sessionKey)
                .writeRaw(sessionHeader)
                .writeRaw(authorId)
                .toBytes();
    }

    /**
     * Seals repeatably, for a caller that must submit the same bytes again after a restart. The salt depends on the
     * plaintext, so a repeated {@code ordinal} reveals only whether two entries are equal.
     */
    public Entry seal(Entry entry, long ordinal) {
        return seal(entry, ordinal, EntryClass.classifyRecord(entry));
    }

    private Entry seal(Entry entry, long ordinal, EntryClass entryClass) {
        Entry.checkLength(entry.data().length());
        Bytes plaintext = Compression.compress(entry, authorId);
        Bytes salt = Primitives.computeHmac(
                        saltKey, new Encoder(Long.BYTES).writeI64(ordinal).toBytes(), plaintext)
                .slice(0, SealedData.SALT_LENGTH);
        return encryptEntry(entry.key(), plaintext, salt, SealedData.deriveEntryKey(sessionKey, salt), entryClass);
    }

    private Entry encryptEntry(Bytes routingKey, Bytes plaintext, Bytes salt, Bytes entryKey, EntryClass entryClass) {
        Bytes headerStart = SealedData.encodeHeaderStart(sessionHeader, entryClass, tagger.getSecretId());
        return new Entry(tagger.computeTag(routingKey), SealedData.seal(headerStart, entryKey, salt, plaintext));
    }

    /** Returns a {@link SpooledSeal}. No other entry of this session may have the same {@code salt}. */
    Entry sealForSpool(Entry entry, Bytes salt, EntryClass entryClass) {
        Entry.checkLength(entry.data().length());
        Bytes entryKey = SealedData.deriveEntryKey(sessionKey, salt);
        Entry sealed = encryptEntry(entry.key(), Compression.compress(entry, authorId), salt, entryKey, entryClass);
        return SpooledSeal.encodeEntry(sealed, authorId, SealedData.deriveTransferKey(entryKey));
    }

    /** Returns the entry whose sealed {@code data} is a result of this session's {@link #seal}. */
    public Entry open(Bytes data) throws VerificationException {
        SealedData sealed = SealedData.parse(data);
        return sealed.open(SealedData.deriveEntryKey(sessionKey, sealed.salt()), null);
    }

    /** Returns the key of {@code sealed}, or null if another session sealed it. */
    @Nullable
    Bytes findEntryKey(SealedData sealed) {
        return sealed.header().startsWith(sessionHeader) ? SealedData.deriveEntryKey(sessionKey, sealed.salt()) : null;
    }

    /** Returns the input of {@link Sealer#importSession}. It opens every entry of the session. */
    public Bytes exportSecret() {
        return encodeSecret(sessionKey, sessionHeader, authorId);
    }

    /** Returns whether both sessions have the same recipients and author. One of an earlier release has no author. */
    boolean isSealedLike(SealingSession other) {
        return authorId.equals(other.authorId)
                && SealedData.listRecipientIds(sessionHeader).equals(SealedData.listRecipientIds(other.sessionHeader));
    }
}
