package org.balvane.auditlog.format.curve;

import java.util.Arrays;
import org.balvane.auditlog.format.Bytes;
import org.bouncycastle.math.raw.Nat;
import org.bouncycastle.util.Pack;

/** Arithmetic modulo the group order on little-endian numbers. No branch or memory access depends on their values. */
final class Scalars {
    private static final int WORD_COUNT = 8;
    private static final int[] ORDER = Nat.fromBigInteger(Integer.SIZE * WORD_COUNT, CurvePoint.GROUP_ORDER);

    private Scalars() {}

    /** Returns the 32 bytes of {@code value}, which has at most 64, modulo the group order. */
    static Bytes reduce(Bytes value) {
        return reduceWords(decodeWords(value, 2 * WORD_COUNT));
    }

    /** Returns {@code left * right + addend} modulo the group order. Each operand has at most 32 bytes. */
    static Bytes multiplyAdd(Bytes left, Bytes right, Bytes addend) {
        int[] result = new int[2 * WORD_COUNT];
        Nat.mul(WORD_COUNT, decodeWords(left, WORD_COUNT), decodeWords(right, WORD_COUNT), result);
        Nat.addTo(result.length, decodeWords(addend, result.length), result);
        return reduceWords(result);
    }

    /** Binary long division. The remainder stays below the order, which has 253 bits, so its shift cannot overflow. */
    private static Bytes reduceWords(int[] value) {
        int[] remainder = new int[WORD_COUNT];
        for (int bit = Integer.SIZE * value.length - 1; bit >= 0; bit--) {
            // The carry is the top bit of the third argument.
            Nat.shiftUpBit(WORD_COUNT, remainder, value[bit / Integer.SIZE] << (Integer.SIZE - 1 - bit % Integer.SIZE));
            int borrow = Nat.sub(WORD_COUNT, remainder, ORDER, remainder);
            Nat.caddTo(WORD_COUNT, borrow, ORDER, remainder);
        }
        return Bytes.wrap(Pack.intToLittleEndian(remainder));
    }

    private static int[] decodeWords(Bytes value, int wordCount) {
        return Pack.littleEndianToInt(Arrays.copyOf(value.toByteArray(), Integer.BYTES * wordCount), 0, wordCount);
    }
}
