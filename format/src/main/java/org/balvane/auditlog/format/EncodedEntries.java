package org.balvane.auditlog.format;

import java.util.AbstractList;
import java.util.RandomAccess;
import java.util.function.Consumer;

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

    /** Reads and validates {@code entryCount} entries, and passes each to {@code consumer}. */
    static EncodedEntries readFrom(Decoder decoder, int entryCount, Consumer<Entry> consumer) {
        int startPosition = decoder.getPosition();
        int[] offsets = new int[entryCount];
        for (int index = 0; index < entryCount; index++) {

            offsets[index] = decoder.getPosition() - startPosition;
            consumer.accept(Entry.readFrom(decoder));
        }
        return new EncodedEntries(decoder.sliceFrom(startPosition), offsets);
    }

    /** Returns the concatenated encodings of the entries, without their count. */
    Bytes getEncoding() {
        return encoded;
    }

    Bytes getKey(int index) {
        int offset = encoded.offset() + offsets[index];
        return Bytes.wrap(encoded.array(), offset + Short.BYTES, (short) BigEndian.SHORT.get(encoded.array(), offset));
    }

    @Override
    public Entry get(int index) {
        Bytes key = getKey(index);
        int dataOffset = key.offset() + key.length() + Integer.BYTES;
        int endOffset = encoded.offset() + (index + 1 < offsets.length ? offsets[index + 1] : encoded.length());
        return new Entry(key, Bytes.wrap(encoded.array(), dataOffset, endOffset - dataOffset));
    }

    @Override
    public int size() {
        return offsets.length;
    }
}
