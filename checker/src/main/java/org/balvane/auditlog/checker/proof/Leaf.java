package org.balvane.auditlog.checker.proof;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** A leaf in its canonical encoding. */
public final class Leaf {
    private static final int ENTRY_HASH_OFFSET = 1 + 8 + 8 + Hashes.LENGTH;
    private static final int KEY_OFFSET = ENTRY_HASH_OFFSET + Hashes.LENGTH + 2;

    final byte[] bytes;

    Leaf(long producer, long sequence, byte[] previousLeafHash, byte[] entryHash, byte[] key) {
        bytes = ByteBuffer.allocate(KEY_OFFSET + key.length)
                .put((byte) 1)
                .putLong(producer)
                .putLong(sequence)
                .put(previousLeafHash)
                .put(entryHash)
                .putShort((short) key.length)
                .put(key)
                .array();
    }

    public int getMember() {
        return ByteBuffer.wrap(bytes).getShort(1);
    }

    public int getClientNumber() {
        return ByteBuffer.wrap(bytes).getInt(3);
    }

    public byte[] getEntryHash() {
        return Arrays.copyOfRange(bytes, ENTRY_HASH_OFFSET, ENTRY_HASH_OFFSET + Hashes.LENGTH);
    }

    public byte[] getKey() {
        return Arrays.copyOfRange(bytes, KEY_OFFSET, bytes.length);
    }

    public boolean hasEncoding(byte[] encoding) {
        return Arrays.equals(bytes, encoding);
    }
}
