package org.balvane.auditlog.client.seal;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.index.EntryClass;
import org.balvane.auditlog.format.index.SealHeader;
import org.jspecify.annotations.Nullable;

/**
 * The data of a sealed entry; docs/formats.md gives the layout. Each entry has its own key, derived from the session
 * key, so revealing it opens nothing else. AES-GCM alone would let a producer craft a ciphertext that two keys open to
 * different contents, so the header commits to the key.
 *
 * @param hasAuthor whether the content ends with the identifier of its {@link Author}
 * @param transferMac empty unless that author has let another one append the entry
 * @param header every byte of the original entry before the ciphertext
 */
record SealedData(
        boolean hasAuthor,
        Bytes transferMac,
        List<WrappedKey> wrappedKeys,
        Bytes salt,
        Bytes commitment,
        Bytes header,
        Bytes ciphertext) {
    static final int MAX_RECIPIENT_COUNT = SealHeader.MAX_RECIPIENT_COUNT;
    static final int SALT_LENGTH = 16;

    private static final Bytes ENTRY_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 entry key");
    private static final Bytes CIPHER_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 cipher key");
    private static final Bytes TRANSFER_KEY_INFO = Bytes.fromUtf8("auditlog seal v3 transfer key");

    /** Returns the start of the header, which all entries of a session share. */
    static Bytes encodeSessionHeader(List<WrappedKey> wrappedKeys) {
        return new Encoder()
                .writeRaw(Entry.SEALED_PREFIX)
                .writeU8(SealHeader.VERSION_WITH_CLASS)
                .writeList(wrappedKeys)
                .toBytes();
    }

    static Bytes readSessionHeader(Decoder decoder) {
        return new Encoder()
                .writeRaw(decoder.readRaw(Entry.SEALED_PREFIX.length() + 1))
                .writeList(decoder.readList("recipient", MAX_RECIPIENT_COUNT, WrappedKey::readFrom))
                .toBytes();
    }

    static boolean namesAuthor(Bytes sessionHeader) {
        return SealHeader.readVersion(new Decoder(sessionHeader)) != SealHeader.VERSION_WITHOUT_AUTHOR;
    }

    /** Returns the header up to the salt. A session of an earlier release declares nothing, so that it repeats its bytes. */
    static Bytes encodeHeaderStart(Bytes sessionHeader, EntryClass entryClass, int tagSecretId) {
        return SealHeader.readVersion(new Decoder(sessionHeader)) == SealHeader.VERSION_WITH_CLASS
                ? new Encoder(sessionHeader.length() + 1 + Integer.BYTES)
                        .writeRaw(sessionHeader)
                        .writeEnum(entryClass)
                        .writeU32(tagSecretId)
                        .toBytes()
                : sessionHeader;
    }

    static List<Bytes> listRecipientIds(Bytes sessionHeader) {
        Decoder decoder = new Decoder(sessionHeader);
        decoder.readRaw(Entry.SEALED_PREFIX.length() + 1);
        return decoder.readList(
                "recipient",
                MAX_RECIPIENT_COUNT,
                input -> WrappedKey.readFrom(input).recipientId());
    }

    static Bytes seal(Bytes headerStart, Bytes entryKey, Bytes salt, Bytes plaintext) {
        CipherKey key = CipherKey.derive(entryKey);
        Bytes header = new Encoder(headerStart.length() + SALT_LENGTH + Primitives.KEY_LENGTH)
                .writeRaw(headerStart)
                .writeRaw(salt)
                .writeRaw(key.commitment())
                .toBytes();
        return Primitives.encrypt(key.aesKey(), header, plaintext);
    }

    /** Returns the form of the sealed {@code data} that opens if the author with {@code appenderId} appends it. */
    static Bytes encodeTransfer(Bytes data, Bytes transferKey, Bytes appenderId) {
        return new Encoder()
                .writeRaw(Entry.SEALED_PREFIX)
                .writeU8(SealHeader.VERSION_OF_TRANSFER)
                .writeRaw(Primitives.computeHmac(transferKey, appenderId))
                .writeRaw(data)
                .toBytes();
    }

    static SealedData parse(Bytes data) {
        Decoder decoder = new Decoder(data);
        SealHeader start = SealHeader.readStart(decoder);
        List<WrappedKey> wrappedKeys = new ArrayList<>();
        for (Decoder keys = new Decoder(start.wrappedKeys()); keys.getRemainingLength() > 0; ) {
            wrappedKeys.add(WrappedKey.readFrom(keys));
        }
        return new SealedData(
                start.version() != SealHeader.VERSION_WITHOUT_AUTHOR,
                start.transferMac(),
                wrappedKeys,
                decoder.readRaw(SALT_LENGTH),
                decoder.readRaw(Primitives.KEY_LENGTH),
                decoder.sliceFrom(start.transferMac().length() == 0 ? 0 : SealHeader.TRANSFER_LENGTH),
                decoder.readRaw(FormatException.checkRange(
                        "ciphertext length", decoder.getRemainingLength(), Primitives.TAG_LENGTH, Integer.MAX_VALUE)));
    }

    static Bytes deriveEntryKey(Bytes sessionKey, Bytes salt) {
        return Primitives.expandKey(
                sessionKey,
                new Encoder(64).writeRaw(ENTRY_KEY_INFO).writeRaw(salt).toBytes(),
                Primitives.KEY_LENGTH);
    }

    static Bytes deriveTransferKey(Bytes entryKey) {
        return Primitives.expandKey(entryKey, TRANSFER_KEY_INFO, Primitives.KEY_LENGTH);
    }

    /** Returns the original key and data. Unless {@code appenders} is null, an entry whose author is none of them is refused. */
    Entry open(Bytes entryKey, @Nullable List<Author> appenders) throws VerificationException {
        FormatException.checkRange("entry key length", entryKey.length(), Primitives.KEY_LENGTH, Primitives.KEY_LENGTH);
        CipherKey key = CipherKey.derive(entryKey);
        if (!key.commitment().equals(commitment)) {
            throw new VerificationException("the key is not the one that the sealed entry commits to");
        }
        Bytes plaintext = Primitives.decrypt(key.aesKey(), header, ciphertext);
        if (plaintext == null) {
            throw new VerificationException("the sealed entry fails authentication");
        }
        Decoder content = new Decoder(Compression.decompress(plaintext));
        Entry entry = Entry.readFrom(content);
        int idLength = hasAuthor ? Author.ID_LENGTH : 0;
        FormatException.checkRange("author length", content.getRemainingLength(), idLength, idLength);
        Bytes authorId = content.readRaw(idLength);
        if (hasAuthor
                && appenders != null
                && appenders.stream()
                        .noneMatch(appender -> permitsAppender(appender.computeId(), authorId, entryKey))) {
            throw new VerificationException("member " + appenders.getFirst().member()
                    + " appended an entry that was sealed by another member or in another cluster");
        }
        return entry;
    }

    private boolean permitsAppender(Bytes appenderId, Bytes authorId, Bytes entryKey) {
        return transferMac.length() == 0
                ? appenderId.equals(authorId)
                : transferMac.equals(Primitives.computeHmac(deriveTransferKey(entryKey), appenderId));
    }

    private record CipherKey(Bytes aesKey, Bytes commitment) {
        static CipherKey derive(Bytes entryKey) {
            int length = Primitives.KEY_LENGTH;
            Bytes both = Primitives.expandKey(entryKey, CIPHER_KEY_INFO, 2 * length);
            return new CipherKey(both.slice(0, length), both.slice(length, length));
        }
    }
}
