package org.balvane.auditlog.ledger;

import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map stored as its own encoding: rows of a non-negative 8-byte key and a value of {@code valueLength}
 * bytes, in ascending key order. An update is one array copy, and hashing needs no encoding pass.
 */
record SortedTable(Section section, int valueLength) {
    int getRowCount() {
        return section.getBytes().length() / getRowLength();
    }

    long getKey(int rowIndex) {
        Bytes rows = section.getBytes();
        return ByteBuffer.wrap(rows.array()).getLong(rows.offset() + rowIndex * getRowLength());
    }

    boolean containsKey(long key) {
        return findRow(key) >= 0;
    }

    <T> @Nullable T findValue(long key, Function<Decoder, T> reader) {
        int rowIndex = findRow(key);
        return rowIndex < 0 ? null : reader.apply(openValue(rowIndex));
    }

    /** Returns the number of keys from {@code firstKey} up to, but not including, {@code endKey}. */
    int countKeys(long firstKey, long endKey) {
        return countKeysBelow(endKey) - countKeysBelow(firstKey);
    }

    long countValues(Predicate<Decoder> isCounted) {
        return IntStream.range(0, getRowCount())
                .mapToObj(this::openValue)
                .filter(isCounted)
                .count();
    }

    SortedTable withValue(long key, Encodable value) {
        Bytes rows = section.getBytes();
        int rowIndex = findRow(key);
        int prefixLength = (rowIndex < 0 ? ~rowIndex : rowIndex) * getRowLength();
        int suffixStart = prefixLength + (rowIndex < 0 ? 0 : getRowLength());
        int suffixLength = rows.length() - suffixStart;
        Encoder encoder = new Encoder(prefixLength + getRowLength() + suffixLength)
                .writeRaw(rows.slice(0, prefixLength))
                .writeI64(key)
                .write(value)
                .writeRaw(rows.slice(suffixStart, suffixLength));
        return new SortedTable(new Section(encoder.toBytes()), valueLength);
    }

    SortedTable filterKeys(LongPredicate isRetained) {
        Encoder encoder = new Encoder(section.getBytes().length());
        for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
            if (isRetained.test(getKey(rowIndex))) {
                encoder.writeRaw(section.getBytes().slice(rowIndex * getRowLength(), getRowLength()));
            }
        }
        return new SortedTable(new Section(encoder.toBytes()), valueLength);
    }

    private Decoder openValue(int rowIndex) {
        return new Decoder(section.getBytes().slice(rowIndex * getRowLength() + Long.BYTES, valueLength));
    }

    private int countKeysBelow(long key) {
        int rowIndex = findRow(key);
        return rowIndex < 0 ? ~rowIndex : rowIndex;
    }

    private int getRowLength() {
        return Long.BYTES + valueLength;
    }

    /** Returns the index of the row of {@code key}, or the complement of its insertion point. */
    private int findRow(long key) {
        int low = 0;
        int high = getRowCount();
        while (low < high) {
            int middle = (low + high) >>> 1;
            long middleKey = getKey(middle);
            if (middleKey == key) {
                return middle;
            }
            if (middleKey < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return ~low;
    }
}
