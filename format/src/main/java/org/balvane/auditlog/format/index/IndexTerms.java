package org.balvane.auditlog.format.index;

import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.HashBatch;
import org.jspecify.annotations.Nullable;

/**
 * What routing and the lookup index need of a bundle's entries. A node collects it while it hashes them, because a second pass
 * would find them out of the cache (journal/entry-path.md). Immutable.
 */
public final class IndexTerms {
    private static final EntryClass[] CLASSES = EntryClass.values();

    // The codes of sealed entries. That of a plaintext entry is the ordinal of its class.
    private static final byte NEW_SEAL = -1;
    private static final byte REPEATED_SEAL = -2;

    private final long[] keyHashes;
    private final byte[] codes;

    /** Takes the entries in order. Not thread-safe. */
    public static final class Builder {
        private final HashBatch batch;
        private final byte[] keyHashes;
        private final byte[] codes;
        private int entryCount;

        /** The {@link SealHeader#sliceStart} of the last entry; empty if that is plaintext. */
        private Bytes sealStart = Bytes.EMPTY;

        public Builder(int expectedCount, HashBatch batch) {
            this.batch = batch;
            keyHashes = new byte[expectedCount * Hash.LENGTH];
            codes = new byte[expectedCount];
        }

        public void addEntry(Entry entry) {
            batch.addMessage(entry.key(), keyHashes, entryCount * Hash.LENGTH);
            codes[entryCount++] = computeCode(entry);
        }

        /** Call it after the batch was flushed. */
        public IndexTerms build() {
            long[] words = new long[entryCount];
            for (int index = 0; index < entryCount; index++) {
                words[index] = Hash.readFrom(keyHashes, index * Hash.LENGTH).word0();
            }
            return new IndexTerms(words, codes);
        }

        @SuppressWarnings("EnumOrdinal")
        private byte computeCode(Entry entry) {
            if (!Entry.isSealed(entry.data())) {
                sealStart = Bytes.EMPTY;
                return (byte) EntryClass.classifyRecord(entry).ordinal();
            }
            if (sealStart.length() > 0 && entry.data().startsWith(sealStart)) {
                return REPEATED_SEAL;
            }
            sealStart = SealHeader.sliceStart(entry.data());
            return NEW_SEAL;
        }
    }

    private IndexTerms(long[] keyHashes, byte[] codes) {
        this.keyHashes = keyHashes;
        this.codes = codes;
    }

    public static IndexTerms compute(List<Entry> entries) {
        HashBatch batch = new HashBatch(entries.size(), (long) entries.size() * Hash.LENGTH);
        Builder builder = new Builder(entries.size(), batch);
        entries.forEach(builder::addEntry);
        batch.flush();
        return builder.build();
    }

    /** Returns the first word of the SHA-256 of an entry's key. */
    public long getKeyHash(int entryIndex) {
        return keyHashes[entryIndex];
    }

    /** Returns the {@link EntryClass#classifyRecord} of an entry, or null if it is sealed. */
    public @Nullable EntryClass findPlaintextClass(int entryIndex) {
        return codes[entryIndex] < 0 ? null : CLASSES[codes[entryIndex]];
    }

    /** Returns true only if an entry is sealed, and has the {@link EntryGroup} of the one before it. */
    public boolean repeatsSeal(int entryIndex) {
        return codes[entryIndex] == REPEATED_SEAL;
    }
}
