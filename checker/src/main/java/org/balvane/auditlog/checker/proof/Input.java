package org.balvane.auditlog.checker.proof;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/** A cursor over the canonical encoding. */
final class Input {
    private static final int SIGNATURE_LENGTH = 64;

    private final ByteBuffer buffer;

    Input(ByteBuffer buffer) {
        this.buffer = buffer.slice();
    }

    int getPosition() {
        return buffer.position();
    }

    int getRemainingLength() {
        return buffer.remaining();
    }

    ByteBuffer readSlice(int length) {
        ProofException.requireTrue(length >= 0 && length <= buffer.remaining(), "a structure is truncated");
        ByteBuffer slice = buffer.slice(buffer.position(), length);
        buffer.position(buffer.position() + length);
        return slice;
    }

    byte[] readRaw(int length) {
        ByteBuffer slice = readSlice(length);
        byte[] bytes = new byte[length];
        slice.get(bytes);
        return bytes;
    }

    /** Returns the bytes from {@code start} to the current position. */
    byte[] copyFrom(int start) {
        byte[] bytes = new byte[buffer.position() - start];
        buffer.get(start, bytes);
        return bytes;
    }

    int readU8() {
        return Byte.toUnsignedInt(readSlice(1).get());
    }

    int readU16() {
        return Short.toUnsignedInt(readSlice(2).getShort());
    }

    int readU32() {
        return readSlice(4).getInt();
    }

    long readU64() {
        return readSlice(8).getLong();
    }

    byte[] readBytes() {
        return readRaw(readU32());
    }

    byte[] readHash() {
        return readRaw(Hashes.LENGTH);
    }

    byte[] readSignature() {
        return readRaw(SIGNATURE_LENGTH);
    }

    BitSet readMemberSet() {
        return BitSet.valueOf(new long[] {readU64(), readU64()});
    }

    Map<Integer, byte[]> readMemberSignatures() {
        Map<Integer, byte[]> signatures = new TreeMap<>();
        readMemberSet().stream().forEachOrdered(member -> signatures.put(member, readSignature()));
        return signatures;
    }
}
