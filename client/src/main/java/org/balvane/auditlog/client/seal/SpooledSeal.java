package org.balvane.auditlog.client.seal;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * The form of a sealed entry in a queue that may outlive the membership that sealed it. It adds the entry's transfer key, which
 * opens nothing, but lets another {@link Author} append the entry. So this form must not reach the log.
 */
public final class SpooledSeal {
    /** The second prefix keeps the plaintext entries of an earlier release's queue from matching by chance. */
    private static final Bytes PREFIX = new Encoder()
            .writeRaw(Entry.SEALED_PREFIX)
            .writeU8(0x80)
            .writeRaw(Entry.SEALED_PREFIX)
            .toBytes();

    private static final int HEADER_LENGTH = PREFIX.length() + Author.ID_LENGTH + Primitives.KEY_LENGTH;

    public static final int SALT_LENGTH = SealedData.SALT_LENGTH;

    private SpooledSeal() {}

    /** Returns the salt of {@code entry}, which is spooled or stored, or null if it is not sealed. */
    public static @Nullable Bytes findSalt(Entry entry) {
        Bytes data = entry.data();
        int offset = data.startsWith(PREFIX) ? HEADER_LENGTH : 0;
        try {
            return SealedData.parse(data.slice(offset, data.length() - offset)).salt();
        } catch (FormatException _) {
            return null;
        }
    }

    static Entry encodeEntry(Entry sealed, Bytes authorId, Bytes transferKey) {
        return new Entry(
                sealed.key(),
                new Encoder(HEADER_LENGTH + sealed.data().length())
                        .writeRaw(PREFIX)
                        .writeRaw(authorId)
                        .writeRaw(transferKey)
                        .writeRaw(sealed.data())
                        .toBytes());
    }

    /**
     * Returns what the author with {@code appenderId} appends for {@code spooled}, a result of {@link Sealer#sealForSpool}.
     * Any other entry is returned unchanged.
     */
    public static Entry bindAuthor(Entry spooled, Bytes appenderId) {
        if (!spooled.data().startsWith(PREFIX)) {
            return spooled;
        }
        Decoder decoder = new Decoder(spooled.data());
        decoder.readRaw(PREFIX.length());
        Bytes authorId = decoder.readRaw(Author.ID_LENGTH);
        Bytes transferKey = decoder.readRaw(Primitives.KEY_LENGTH);
        Bytes data = decoder.readRaw(decoder.getRemainingLength());
        return new Entry(
                spooled.key(),
                authorId.equals(appenderId) ? data : SealedData.encodeTransfer(data, transferKey, appenderId));
    }
}
