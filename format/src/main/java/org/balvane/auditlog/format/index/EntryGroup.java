package org.balvane.auditlog.format.index;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.FormatException;

/**
 * The entries that every lookup of another key treats alike, by what a node can see of them.
 *
 * @param tagSecretId identifies the secret of a sealed entry's tag; 0 if it declares none
 * @param recipientIds concatenated; empty for plaintext, and if they are unknown
 * @param keyPrefix the {@link Postings#computePrefix} of the stored key of a record without a patient's key, or {@link #ANY_KEY}
 */
public record EntryGroup(Kind kind, int tagSecretId, Bytes recipientIds, long keyPrefix) implements Encodable {
    public static final long ANY_KEY = -1;

    /** The unit in which a run's postings locate entries regardless of their keys. */
    public record Kind(int member, boolean isSealed, EntryClass entryClass) implements Encodable {
        public long computePrefix() {
            return Postings.computePrefix(encode());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU8(member).writeBoolean(isSealed).writeEnum(entryClass);
        }
    }

    /** Returns the group, without a key, of a stored {@code entry} that {@code member} appended. */
    public static EntryGroup classifyEntry(int member, Entry entry) {
        if (!Entry.isSealed(entry.data())) {
            return createUnknown(new Kind(member, false, EntryClass.classifyRecord(entry)));
        }
        try {
            SealHeader header = SealHeader.readStart(new Decoder(entry.data()));
            return new EntryGroup(
                    new Kind(member, true, header.entryClass()),
                    header.tagSecretId(),
                    header.listRecipientIds(),
                    ANY_KEY);
        } catch (FormatException _) {
            return createUnknown(new Kind(member, true, EntryClass.UNDECLARED));
        }
    }

    /** Returns the group of any entries of {@code kind}. */
    public static EntryGroup createUnknown(Kind kind) {
        return new EntryGroup(kind, 0, Bytes.EMPTY, ANY_KEY);
    }

    static EntryGroup readFrom(Decoder decoder) {
        return new EntryGroup(
                new Kind(decoder.readU8(), decoder.readBoolean(), decoder.readEnum(EntryClass.class)),
                decoder.readU32(),
                decoder.readBytes("recipient ids", SealHeader.MAX_RECIPIENT_COUNT * SealHeader.RECIPIENT_ID_LENGTH)
                        .copy(),
                decoder.readI64());
    }

    public EntryGroup withKey(long newKeyPrefix) {
        return new EntryGroup(kind, tagSecretId, recipientIds, newKeyPrefix);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(kind).writeU32(tagSecretId).write(recipientIds).writeI64(keyPrefix);
    }
}
