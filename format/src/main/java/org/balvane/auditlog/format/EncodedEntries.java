package org.balvane.auditlog.format;

import java.util.AbstractList;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A list of entries that is a view of its encoding. It holds one offset per entry and creates an {@link Entry} on
 * access, so the collector has no object per entry to copy while a block is in flight. Immutable.
 */
final class EncodedEntries extends AbstractList<Entry> implements RandomAccess {

    private final Bytes encoded;

    /** The offset of each entry in {@link #encoded}. */
    private final int[] offsets;

    private EncodedEntries(Bytes encoded, int[] offsets) {
        this.encoded = encoded;
        this.offsets = offsets;
    }

    /** Reads and validates {@code entryCount} entries, and appends each to {@code chain} unless that is null. */
    static EncodedEntries readFrom(Decoder decoder, int entryCount, @Nullable LeafChain chain) {
        int startPosition = decoder.getPosition();
        int[] offsets = new int[entryCount];
        for (int index = 0; index < entryCount; index++) {

            offsets[index] = decoder.getPosition() - startPosition;
            Entry entry = Entry.readFrom(decoder);
            if (chain != null) {
                chain.append(entry);
            }
        }
        return new EncodedEntries(decoder.sliceFrom(startPosition), offsets);
    }

    /** Returns the concatenated encodings of the entries, without their count. */
    Bytes getEncoding() {
        return encoded;
    }

    @Override
    public Entry get(int index) {
        byte[] array = encoded.array();
        int keyOffset = encoded.offset() + offsets[index] + Short.BYTES;
        int keyLength = (short) BigEndian.SHORT.get(array, keyOffset - Short.BYTES);
        int dataOffset = keyOffset + keyLength + Integer.BYTES;
        int dataLength = (int) BigEndian.INT.get(array, dataOffset - Integer.BYTES);
        return new Entry(Bytes.wrap(array, keyOffset, keyLength), Bytes.wrap(array, dataOffset, dataLength));
    }

    @Override
    public int size() {
        return offsets.length;
    }
}
