package org.balvane.auditlog.format;

/** Opaque {@code data} and the routing {@code key} that selects its shard. */
public record Entry(Bytes key, Bytes data) implements Encodable {
    /** The first bytes of sealed data, which may exceed the entry limit by the size of its envelope. Not valid UTF-8. */
    public static final Bytes SEALED_PREFIX = Bytes.wrap(new byte[] {(byte) 0xa5, 'S', 'E', 'A', 'L'});

    public Entry {
        FormatException.checkRange("key length in bytes", key.length(), 0, Limits.MAX_KEY_BYTES);
        if (data.length() <= Limits.MAX_ENTRY_BYTES || !isSealed(data)) {
            checkLength(data.length());
        }
        FormatException.checkRange("sealed entry length in bytes", data.length(), 1, Limits.MAX_SEALED_ENTRY_BYTES);
    }

    /** Checks the length of an entry's content. */
    public static void checkLength(long length) {
        FormatException.checkRange("entry length in bytes", length, 1, Limits.MAX_ENTRY_BYTES);
    }

    public static boolean isSealed(Bytes data) {
        return data.startsWith(SEALED_PREFIX);
    }

    /** Returns the first 8 bytes of the key's SHA-256, as an unsigned big-endian number, modulo {@code shardCount}. */
    public static int computeShard(Bytes key, int shardCount) {
        return computeShard(Hash.compute(key).word0(), shardCount);
    }

    static int computeShard(long keyHash, int shardCount) {
        return (int) Long.remainderUnsigned(keyHash, shardCount);
    }

    public static Entry readFrom(Decoder decoder) {
        return new Entry(decoder.readRaw(decoder.readU16()), decoder.readBytes("entry", Limits.MAX_SEALED_ENTRY_BYTES));
    }

    public int getEncodedLength() {
        return 6 + key.length() + data.length();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU16(key.length()).writeRaw(key).write(data);
    }
}
