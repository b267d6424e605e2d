package org.balvane.auditlog.format;

import java.util.Arrays;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Writes the canonical encoding: fixed-width big-endian integers, and counts before variable-length values. */
public final class Encoder {
    private byte[] array;
    private int length;

    public Encoder() {
        this(256);
    }

    public Encoder(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    public Encoder writeU8(int value) {
        FormatException.checkRange("u8 value", value, 0, 0xff);
        int offset = reserve(Byte.BYTES);
        array[offset] = (byte) value;
        return this;
    }

    public Encoder writeU16(int value) {
        FormatException.checkRange("u16 value", value, 0, 0xffff);
        int offset = reserve(Short.BYTES);
        BigEndian.SHORT.set(array, offset, (short) value);
        return this;
    }

    public Encoder writeU32(int value) {
        FormatException.checkRange("u32 value", value, 0, Integer.MAX_VALUE);
        int offset = reserve(Integer.BYTES);
        BigEndian.INT.set(array, offset, value);
        return this;
    }

    /** Writes any 64 bits. Counters are read back with {@link Decoder#readU64}, opaque values with {@link Decoder#readI64}. */
    public Encoder writeI64(long value) {
        int offset = reserve(Long.BYTES);
        BigEndian.LONG.set(array, offset, value);
        return this;
    }

    public Encoder writeBoolean(boolean value) {
        return writeU8(value ? 1 : 0);
    }

    /** Writes the constant's ordinal, so an encoded enum may only grow at its end. */
    @SuppressWarnings("EnumOrdinal")
    public Encoder writeEnum(Enum<?> value) {
        return writeU8(value.ordinal());
    }

    /** Writes {@code bytes} without a length. */
    public Encoder writeRaw(Bytes bytes) {
        int offset = reserve(bytes.length());
        System.arraycopy(bytes.array(), bytes.offset(), array, offset, bytes.length());
        return this;
    }

    public Encoder writeString(String text) {
        return write(Bytes.fromUtf8(text));
    }

    public Encoder write(Encodable value) {
        value.writeTo(this);
        return this;
    }

    public Encoder writeNullable(@Nullable Encodable value) {
        writeBoolean(value != null);
        return value == null ? this : write(value);
    }

    public Encoder writeList(Collection<? extends Encodable> values) {
        writeU32(values.size());
        values.forEach(this::write);
        return this;
    }

    public int getLength() {
        return length;
    }

    /** Returns the bytes written so far, without copying. */
    public Bytes toBytes() {
        return Bytes.wrap(array, 0, length);
    }

    void writeHash(Hash hash) {
        int offset = reserve(Hash.LENGTH);
        hash.copyTo(array, offset);
    }

    /** Appends {@code byteCount} bytes and returns the index of the first. It may replace {@link #array}. */
    private int reserve(int byteCount) {
        if (byteCount > array.length - length) {
            // The 128 spare bytes keep a trailer after one large value from doubling the array.
            array = Arrays.copyOf(array, Math.max(array.length * 2, length + byteCount + 128));
        }
        length += byteCount;
        return length - byteCount;
    }
}
