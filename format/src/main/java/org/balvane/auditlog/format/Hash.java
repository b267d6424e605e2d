package org.balvane.auditlog.format;

import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest, held as four big-endian words. */
public record Hash(long word0, long word1, long word2, long word3) implements Encodable {
    public static final int LENGTH = 32;
    public static final Hash ZERO = new Hash(0, 0, 0, 0);

    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(Hash::createDigest);

    public static MessageDigest createDigest() {
        return createDigest("SHA-256");
    }

    public static MessageDigest createDigest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(algorithm + " is unavailable", e);
        }
    }

    /** Returns the SHA-256 of {@code data}. */
    public static Hash compute(Bytes data) {
        MessageDigest digest = DIGEST.get();
        digest.update(data.array(), data.offset(), data.length());
        return readFrom(digest.digest(), 0);
    }

    /** Returns the SHA-256 of {@code prefix} followed by {@code data}, without copying the data. */
    public static Hash compute(byte prefix, Bytes data) {
        DIGEST.get().update(prefix);
        return compute(data);
    }

    /** Writes the SHA-256 of an array range into {@code output} without allocating. The ranges may overlap. */
    public static void computeInto(byte[] input, int offset, int length, byte[] output, int outputOffset) {
        MessageDigest digest = DIGEST.get();
        digest.update(input, offset, length);
        try {
            digest.digest(output, outputOffset, LENGTH);
        } catch (DigestException e) {
            throw new IllegalStateException("SHA-256 did not produce " + LENGTH + " bytes", e);
        }
    }

    public static Hash fromBytes(Bytes bytes) {
        FormatException.checkRange("hash length", bytes.length(), LENGTH, LENGTH);
        return readFrom(bytes.array(), bytes.offset());
    }

    public static Hash readFrom(byte[] array, int offset) {
        return new Hash(
                (long) BigEndian.LONG.get(array, offset),
                (long) BigEndian.LONG.get(array, offset + 8),
                (long) BigEndian.LONG.get(array, offset + 16),
                (long) BigEndian.LONG.get(array, offset + 24));
    }

    public void copyTo(byte[] array, int offset) {
        BigEndian.LONG.set(array, offset, word0);
        BigEndian.LONG.set(array, offset + 8, word1);
        BigEndian.LONG.set(array, offset + 16, word2);
        BigEndian.LONG.set(array, offset + 24, word3);
    }

    public Bytes toBytes() {
        byte[] array = new byte[LENGTH];
        copyTo(array, 0);
        return Bytes.wrap(array);
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeHash(this);
    }

    /** The generated method is a chain of method handles, which is slow until C2 compiles it. Every vote compares hashes. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Hash that
                && word0 == that.word0
                && word1 == that.word1
                && word2 == that.word2
                && word3 == that.word3;
    }

    @Override
    public int hashCode() {
        return ((Long.hashCode(word0) * 31 + Long.hashCode(word1)) * 31 + Long.hashCode(word2)) * 31
                + Long.hashCode(word3);
    }

    @Override
    public String toString() {
        return toBytes().toHex();
    }
}
