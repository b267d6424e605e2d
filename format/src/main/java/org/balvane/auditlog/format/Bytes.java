package org.balvane.auditlog.format;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A slice of a byte array, compared by content. Neither its creator nor its readers may modify the array. */
public final class Bytes implements Encodable {
    public static final Bytes EMPTY = wrap(new byte[0]);

    private final byte[] array;
    private final int offset;
    private final int length;

    private Bytes(byte[] array, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, array.length);
        this.array = array;
        this.offset = offset;
        this.length = length;
    }

    public static Bytes wrap(byte[] array) {
        return new Bytes(array, 0, array.length);
    }

    public static Bytes wrap(byte[] array, int offset, int length) {
        return new Bytes(array, offset, length);
    }

    public static Bytes fromUtf8(String text) {
        return wrap(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Parses canonical, padded standard base64. */
    public static Bytes fromBase64(String text) {
        Bytes bytes;
        try {
            bytes = wrap(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw new FormatException("invalid base64: " + e.getMessage(), e);
        }
        if (!bytes.toBase64().equals(text)) {
            throw new FormatException("invalid base64: the padding is not canonical");
        }
        return bytes;
    }

    /** Returns the backing array, in which this slice starts at {@link #offset()}. */
    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    public boolean startsWith(Bytes prefix) {
        // Most calls fail at the first byte, which is cheaper to test than a range.
        return length >= prefix.length
                && (prefix.length == 0 || array[offset] == prefix.array[prefix.offset])
                && Arrays.equals(
                        array,
                        offset,
                        offset + prefix.length,
                        prefix.array,
                        prefix.offset,
                        prefix.offset + prefix.length);
    }

    public Bytes slice(int start, int sliceLength) {
        Objects.checkFromIndexSize(start, sliceLength, length);
        return new Bytes(array, offset + start, sliceLength);
    }

    /** Returns an equal value that does not retain the backing array. */
    public Bytes copy() {
        return wrap(toByteArray());
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public ByteBuffer asByteBuffer() {
        return ByteBuffer.wrap(array, offset, length).slice();
    }

    public String toUtf8() {
        return new String(array, offset, length, StandardCharsets.UTF_8);
    }

    public String toBase64() {
        return Base64.getEncoder().encodeToString(toByteArray());
    }

    public String toHex() {
        return HexFormat.of().formatHex(array, offset, offset + length);
    }

    /** Writes a 32-bit length and the content; {@link Decoder#readBytes} reads it. */
    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(length).writeRaw(this);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Bytes that
                && Arrays.equals(array, offset, offset + length, that.array, that.offset, that.offset + that.length);
    }

    @Override
    public int hashCode() {
        int hash = 1;
        for (int index = offset + length - 1; index >= offset; index--) {
            hash = 31 * hash + array[index];
        }
        return hash;
    }

    @Override
    public String toString() {
        return length <= 32 ? toHex() : slice(0, 32).toHex() + "...(" + length + " bytes)";
    }
}
