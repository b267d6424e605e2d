package org.balvane.auditlog.format;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} writes. Every malformed or non-canonical input throws {@link FormatException}. */
public final class Decoder {
    private final byte[] array;
    private final int start;
    private final int end;
    private int offset;

    public Decoder(Bytes input) {
        array = input.array();
        start = input.offset();
        end = start + input.length();
        offset = start;
    }

    /** Reads one value that must span all of {@code input}. */
    public static <T> T decode(Bytes input, Function<Decoder, T> reader) {
        Decoder decoder = new Decoder(input);
        T value = reader.apply(decoder);
        FormatException.checkRange("trailing byte count", decoder.getRemainingLength(), 0, 0);
        return value;
    }

    public int readU8() {
        return Byte.toUnsignedInt(array[advance(Byte.BYTES)]);
    }

    public int readU16() {
        return Short.toUnsignedInt((short) BigEndian.SHORT.get(array, advance(Short.BYTES)));
    }

    /** Reads an integer below 2^31. */
    public int readU32() {
        return FormatException.checkRange(
                "u32 value",
                Integer.toUnsignedLong((int) BigEndian.INT.get(array, advance(Integer.BYTES))),
                0,
                Integer.MAX_VALUE);
    }

    /** Consumes the next {@code u32} only if it is {@code expected}, and returns whether it was. */
    boolean skipU32If(int expected) {
        boolean isExpected = readU32() == expected;
        if (!isExpected) {
            offset -= Integer.BYTES;
        }
        return isExpected;
    }

    /** Reads a counter below 2^62, so that adding two decoded values cannot overflow. */
    public long readU64() {
        long value = readI64();
        if (value >>> 62 != 0) {
            throw new FormatException("u64 value is " + Long.toUnsignedString(value) + "; expected less than 2^62");
        }
        return value;
    }

    public long readI64() {
        return (long) BigEndian.LONG.get(array, advance(Long.BYTES));
    }

    public boolean readBoolean() {
        return FormatException.checkRange("boolean value", readU8(), 0, 1) == 1;
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        E[] constants = type.getEnumConstants();
        return constants[FormatException.checkRange(type.getSimpleName(), readU8(), 0, constants.length - 1)];
    }

    public Hash readHash() {
        return Hash.readFrom(array, advance(Hash.LENGTH));
    }

    /** Returns the next {@code length} bytes as a slice of the input. */
    public Bytes readRaw(int length) {
        return Bytes.wrap(array, advance(length), length);
    }

    /** Returns a length-prefixed slice of the input. */
    public Bytes readBytes(String name, int maxLength) {
        return readRaw(readSize(name, " length", maxLength));
    }

    public String readString(String name, int maxLength) {
        Bytes bytes = readBytes(name, maxLength);
        String text = bytes.toUtf8();
        if (!Bytes.fromUtf8(text).equals(bytes)) {
            throw new FormatException(name + " is not valid UTF-8");
        }
        return text;
    }

    public <T> @Nullable T readNullable(Function<Decoder, T> reader) {
        return readBoolean() ? reader.apply(this) : null;
    }

    public <T> List<T> readList(String name, int maxCount, Function<Decoder, T> reader) {
        int count = readSize(name, " count", maxCount);
        List<T> values = new ArrayList<>(Math.min(count, 64));
        for (int i = 0; i < count; i++) {
            values.add(reader.apply(this));
        }
        return Collections.unmodifiableList(values);
    }

    public int getPosition() {
        return offset - start;
    }

    public int getRemainingLength() {
        return end - offset;
    }

    /** Returns the input from {@code position} to the current position. */
    public Bytes sliceFrom(int position) {
        return Bytes.wrap(array, start, getPosition()).slice(position, getPosition() - position);
    }

    /** Throws {@link FormatException} unless {@code byteCount} bytes remain. */
    void checkRemaining(int byteCount) {
        if (byteCount < 0 || byteCount > end - offset) {
            throw createTruncationError(byteCount);
        }
    }

    /** Joins {@code name} and {@code suffix} only for an error, because this runs for every entry. */
    private int readSize(String name, String suffix, int maxSize) {
        int size = readU32();
        return size <= maxSize ? size : FormatException.checkRange(name + suffix, size, 0, maxSize);
    }

    /** Consumes {@code byteCount} bytes and returns the array index of the first. */
    private int advance(int byteCount) {
        checkRemaining(byteCount);
        offset += byteCount;
        return offset - byteCount;
    }

    private FormatException createTruncationError(int byteCount) {
        return new FormatException("input is truncated at offset " + getPosition() + ": expected " + byteCount
                + " more bytes, found " + getRemainingLength());
    }
}
