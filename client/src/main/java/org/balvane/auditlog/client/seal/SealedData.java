package org.balvane.auditlog.client.seal;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * The data of a sealed entry; docs/privacy.md gives the layout. Each entry has its own key, derived from the session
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
    static final int MAX_RECIPIENT_COUNT = 16;
    static final int SALT_LENGTH = 16;

    private static final int VERSION_WITHOUT_AUTHOR = 1;
    private static final int VERSION_WITH_AUTHOR = 2;
    private static final int VERSION_OF_TRANSFER = 3;

    private static final Bytes ENTRY_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 entry key");
    private static final Bytes CIPHER_KEY_INFO = Bytes.fromUtf8("auditlog seal v1 cipher key");
    private static final Bytes TRANSFER_KEY_INFO = Bytes.fromUtf8("auditlog seal v3 transfer key");

    /** Returns the start of the header, which all entries of a session share. */
    static Bytes encodeSessionHeader(List<WrappedKey> wrappedKeys) {
        return new Encoder()
                .writeRaw(Entry.SEALED_PREFIX)
                .writeU8(VERSION_WITH_AUTHOR)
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
        return readVersion(sessionHeader) != VERSION_WITHOUT_AUTHOR;
    }

    private static int readVersion(Bytes data) {
        if (!Entry.isSealed(data)) {
            throw new FormatException("the entry is not sealed");
        }
        Decoder decoder = new Decoder(data);
        decoder.readRaw(Entry.SEALED_PREFIX.length());
        return decoder.readU8();
    }

    static List<Bytes> listRecipientIds(Bytes sessionHeader) {
        Decoder decoder = new Decoder(sessionHeader);
        decoder.readRaw(Entry.SEALED_PREFIX.length() + 1);
        return decoder.readList(
                "recipient",
                MAX_RECIPIENT_COUNT,
                input -> WrappedKey.readFrom(input).recipientId());
    }

    static Bytes seal(Bytes sessionHeader, Bytes sessionKey, Bytes salt, Bytes plaintext) {
        CipherKey key = CipherKey.derive(deriveEntryKey(sessionKey, salt));
        Bytes header = new Encoder(sessionHeader.length() + SALT_LENGTH + Primitives.KEY_LENGTH)
                .writeRaw(sessionHeader)
                .writeRaw(salt)
                .writeRaw(key.commitment())
                .toBytes();
        return Primitives.encrypt(key.aesKey(), header, plaintext);
    }

    /** Returns the form of the sealed {@code data} that opens if the author with {@code appenderId} appends it. */
    static Bytes encodeTransfer(Bytes data, Bytes transferKey, Bytes appenderId) {
        return new Encoder()
                .writeRaw(Entry.SEALED_PREFIX)
                .writeU8(VERSION_OF_TRANSFER)
                .writeRaw(Primitives.computeHmac(transferKey, appenderId))
                .writeRaw(data)
                .toBytes();
    }

    static SealedData parse(Bytes data) {
        if (readVersion(data) != VERSION_OF_TRANSFER) {
            return parseOriginal(data, VERSION_WITHOUT_AUTHOR, Bytes.EMPTY);
        }
        Decoder decoder = new Decoder(data);
        decoder.readRaw(Entry.SEALED_PREFIX.length() + 1);
        Bytes transferMac = decoder.readRaw(Primitives.KEY_LENGTH);
        return parseOriginal(decoder.readRaw(decoder.getRemainingLength()), VERSION_WITH_AUTHOR, transferMac);
    }

    private static SealedData parseOriginal(Bytes data, int minVersion, Bytes transferMac) {
        FormatException.checkRange("seal version", readVersion(data), minVersion, VERSION_WITH_AUTHOR);
        Decoder decoder = new Decoder(data);
        decoder.readRaw(Entry.SEALED_PREFIX.length() + 1);
        return new SealedData(
                namesAuthor(data),
                transferMac,
                decoder.readList("recipient", MAX_RECIPIENT_COUNT, WrappedKey::readFrom),
                decoder.readRaw(SALT_LENGTH),
                decoder.readRaw(Primitives.KEY_LENGTH),
                decoder.sliceFrom(0),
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
