package org.balvane.auditlog.format;

import java.nio.ByteBuffer;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Writes the canonical encoding: fixed-width big-endian integers, and counts before variable-length values. */
public final class Encoder {
    private ByteBuffer buffer;

    public Encoder() {
        this(256);
    }

    public Encoder(int initialCapacity) {
        buffer = ByteBuffer.allocate(initialCapacity);
    }

    public Encoder writeU8(int value) {
        reserve(1).put((byte) FormatException.checkRange("u8 value", value, 0, 0xff));
        return this;
    }

    public Encoder writeU16(int value) {
        reserve(2).putShort((short) FormatException.checkRange("u16 value", value, 0, 0xffff));
        return this;
    }

    public Encoder writeU32(int value) {
        reserve(4).putInt(FormatException.checkRange("u32 value", value, 0, Integer.MAX_VALUE));
        return this;
    }

    /** Writes any 64 bits. Counters are read back with {@link Decoder#readU64}, opaque values with {@link Decoder#readI64}. */
    public Encoder writeI64(long value) {
        reserve(8).putLong(value);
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
        reserve(bytes.length()).put(bytes.array(), bytes.offset(), bytes.length());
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
        return buffer.position();
    }

    /** Returns the bytes written so far, without copying. */
    public Bytes toBytes() {
        return Bytes.wrap(buffer.array(), 0, buffer.position());
    }

    private ByteBuffer reserve(int byteCount) {
        if (buffer.remaining() < byteCount) {
            // The 128 spare bytes keep a trailer after one large value from doubling the array.
            int capacity = Math.max(buffer.capacity() * 2, buffer.position() + byteCount + 128);
            buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
        }
        return buffer;
    }
}
