package org.balvane.auditlog.format.index;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;

/**
 * The cleartext start of a sealed entry, up to its salt; docs/formats.md gives the layout.
 *
 * @param transferMac empty unless the entry's author has let another one append it
 * @param version that of the original entry, never {@link #VERSION_OF_TRANSFER}
 * @param wrappedKeys concatenated, each starting with its recipient's id
 * @param tagSecretId 0 before {@link #VERSION_WITH_CLASS}
 */
public record SealHeader(Bytes transferMac, int version, Bytes wrappedKeys, EntryClass entryClass, int tagSecretId) {
    public static final int VERSION_WITHOUT_AUTHOR = 1;
    public static final int VERSION_OF_TRANSFER = 3;
    public static final int VERSION_WITH_CLASS = 4;
    public static final int MAX_RECIPIENT_COUNT = 16;
    public static final int RECIPIENT_ID_LENGTH = 4;
    public static final int WRAPPED_KEY_LENGTH = 84;

    /** The prefix, version and MAC that a transfer puts before the original entry. */
    public static final int TRANSFER_LENGTH = Entry.SEALED_PREFIX.length() + 1 + Hash.LENGTH;

    public static SealHeader readStart(Decoder decoder) {
        int version = readVersion(decoder);
        Bytes transferMac = Bytes.EMPTY;
        if (version == VERSION_OF_TRANSFER) {
            transferMac = decoder.readRaw(Hash.LENGTH);
            version = readVersion(decoder);
            if (version == VERSION_WITHOUT_AUTHOR || version == VERSION_OF_TRANSFER) {
                throw new FormatException("the transferred entry has seal version " + version + "; expected 2 or 4");
            }
        }
        int recipientCount = FormatException.checkRange("recipient count", decoder.readU32(), 0, MAX_RECIPIENT_COUNT);
        Bytes wrappedKeys = decoder.readRaw(recipientCount * WRAPPED_KEY_LENGTH);
        return version == VERSION_WITH_CLASS
                ? new SealHeader(
                        transferMac, version, wrappedKeys, decoder.readEnum(EntryClass.class), decoder.readU32())
                : new SealHeader(transferMac, version, wrappedKeys, EntryClass.UNDECLARED, 0);
    }

    /** Returns the bytes of {@code data} that {@link #readStart} reads, or none if they are malformed. */
    public static Bytes sliceStart(Bytes data) {
        try {
            Decoder decoder = new Decoder(data);
            var _ = readStart(decoder);
            return decoder.sliceFrom(0);
        } catch (FormatException _) {
            return Bytes.EMPTY;
        }
    }

    /** Reads the prefix and the version. */
    public static int readVersion(Decoder decoder) {
        if (!decoder.readRaw(Math.min(Entry.SEALED_PREFIX.length(), decoder.getRemainingLength()))
                .equals(Entry.SEALED_PREFIX)) {
            throw new FormatException("the entry is not sealed");
        }
        return FormatException.checkRange("seal version", decoder.readU8(), VERSION_WITHOUT_AUTHOR, VERSION_WITH_CLASS);
    }

    Bytes listRecipientIds() {
        Encoder ids = new Encoder(wrappedKeys.length() / WRAPPED_KEY_LENGTH * RECIPIENT_ID_LENGTH);
        for (int offset = 0; offset < wrappedKeys.length(); offset += WRAPPED_KEY_LENGTH) {
            ids.writeRaw(wrappedKeys.slice(offset, RECIPIENT_ID_LENGTH));
        }
        return ids.toBytes();
    }
}
