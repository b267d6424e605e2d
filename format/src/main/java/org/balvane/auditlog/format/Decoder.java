package org.balvane.auditlog.format;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} writes. Every malformed or non-canonical input throws {@link FormatException}. */
public final class Decoder {
    private final Bytes input;
    private final ByteBuffer buffer;

    public Decoder(Bytes input) {
        this.input = input;
        this.buffer = input.asByteBuffer();
    }

    /** Reads one value that must span all of {@code input}. */
    public static <T> T decode(Bytes input, Function<Decoder, T> reader) {
        Decoder decoder = new Decoder(input);
        T value = reader.apply(decoder);
        FormatException.checkRange("trailing byte count", decoder.getRemainingLength(), 0, 0);
        return value;
    }

    public int readU8() {
        return Byte.toUnsignedInt(require(1).get());
    }

    public int readU16() {
        return Short.toUnsignedInt(require(2).getShort());
    }

    /** Reads an integer below 2^31. */
    public int readU32() {
        return FormatException.checkRange(
                "u32 value", Integer.toUnsignedLong(require(4).getInt()), 0, Integer.MAX_VALUE);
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
        return require(8).getLong();
    }

    public boolean readBoolean() {
        return FormatException.checkRange("boolean value", readU8(), 0, 1) == 1;
    }

    public <E extends Enum<E>> E readEnum(Class<E> type) {
        E[] constants = type.getEnumConstants();
        return constants[FormatException.checkRange(type.getSimpleName(), readU8(), 0, constants.length - 1)];
    }

    public Hash readHash() {
        return new Hash(readI64(), readI64(), readI64(), readI64());
    }

    /** Returns the next {@code length} bytes as a slice of the input. */
    public Bytes readRaw(int length) {
        int start = require(length).position();
        buffer.position(start + length);
        return input.slice(start, length);
    }

    /** Returns a length-prefixed slice of the input. */
    public Bytes readBytes(String name, int maxLength) {
        return readRaw(FormatException.checkRange(name + " length", readU32(), 0, maxLength));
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
        int count = FormatException.checkRange(name + " count", readU32(), 0, maxCount);
        List<T> values = new ArrayList<>(Math.min(count, 64));
        for (int i = 0; i < count; i++) {
            values.add(reader.apply(this));
        }
        return Collections.unmodifiableList(values);
    }

    public int getPosition() {
        return buffer.position();
    }

    public int getRemainingLength() {
        return buffer.remaining();
    }

    /** Returns the input from {@code start} to the current position. */
    public Bytes sliceFrom(int start) {
        return input.slice(start, buffer.position() - start);
    }

    private ByteBuffer require(int byteCount) {
        if (buffer.remaining() < byteCount) {
            throw new FormatException("input is truncated at offset " + buffer.position() + ": expected " + byteCount
                    + " more bytes, found " + buffer.remaining());
        }
        return buffer;
    }
}
