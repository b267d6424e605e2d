package org.balvane.auditlog.format;

/** Opaque {@code data} and the routing {@code key} that selects its shard. */
public record Entry(Bytes key, Bytes data) implements Encodable {
    public Entry {
        FormatException.checkRange("key length in bytes", key.length(), 0, Limits.MAX_KEY_BYTES);
        FormatException.checkRange("entry length in bytes", data.length(), 1, Limits.MAX_ENTRY_BYTES);
    }

    /** Returns the first 8 bytes of the key's SHA-256, as an unsigned big-endian number, modulo {@code shardCount}. */
    public static int computeShard(Bytes key, int shardCount) {
        return (int) Long.remainderUnsigned(Hash.compute(key).word0(), shardCount);
    }

    public static Entry readFrom(Decoder decoder) {
        return new Entry(decoder.readRaw(decoder.readU16()), decoder.readBytes("entry", Limits.MAX_ENTRY_BYTES));
    }

    public int getEncodedLength() {
        return 6 + key.length() + data.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(key.length()).writeRaw(key).write(data);
    }
}
