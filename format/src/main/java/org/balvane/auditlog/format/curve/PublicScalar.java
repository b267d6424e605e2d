package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ENCODING_LENGTH;
import static org.balvane.auditlog.format.curve.CurvePoint.GROUP_ORDER;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A mutable number of up to 512 bits. Its timing depends on its value, so secrets belong in {@link Scalars}. */
final class PublicScalar {
    private static final int LIMB_BITS = 28;
    private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

    /** The limb of weight 2^252, the group order's highest bit. */
    private static final int TOP_LIMB = 9;

    /** The group order minus 2^252, which has 125 bits. */
    private static final long[] ORDER_TAIL = IntStream.range(0, 5)
            .mapToLong(limb -> GROUP_ORDER.shiftRight(limb * LIMB_BITS).longValue() & LIMB_MASK)
            .toArray();

    private static final byte[] ORDER_BIG_ENDIAN = GROUP_ORDER.toByteArray();

    private final long[] limbs = new long[Math.ceilDiv(512, LIMB_BITS)];

    /** Returns whether the 32 little-endian bytes at {@code offset} are below the group order. */
    static boolean isCanonical(byte[] array, int offset) {
        for (int index = 0; index < ENCODING_LENGTH; index++) {
            int order = Byte.compareUnsigned(array[offset + ENCODING_LENGTH - 1 - index], ORDER_BIG_ENDIAN[index]);
            if (order != 0) {
                return order < 0;
            }
        }
        return false;
    }

    /** Reads a little-endian number of at most 64 bytes. */
    void set(byte[] array, int offset, int length) {
        Arrays.fill(limbs, 0);
        // Seven bytes fill two limbs.
        for (int start = 0, limb = 0; start < length; start += 7, limb += 2) {
            long bits = 0;
            for (int index = Math.min(length, start + 7) - 1; index >= start; index--) {
                bits = bits << Byte.SIZE | (array[offset + index] & 0xff);
            }
            limbs[limb] = bits & LIMB_MASK;
            if (limb + 1 < limbs.length) {
                limbs[limb + 1] = bits >>> LIMB_BITS;
            }
        }
    }

    /** Replaces the number with its least non-negative residue modulo the group order. */
    void reduce() {
        for (int limb = limbs.length - 1; limb > TOP_LIMB; limb--) {
            subtractOrder(limbs[limb], limb);
        }
        // This leaves a number within 2^154 of [0, 2^252). The next round leaves one above minus the order, and below
        // it.
        subtractOrder(limbs[TOP_LIMB], TOP_LIMB);
        subtractOrder(Math.max(0, limbs[TOP_LIMB]), TOP_LIMB);
        subtractOrder(Math.min(0, limbs[TOP_LIMB]), TOP_LIMB);
    }

    /** Returns {@code bitCount} bits, at most 28, from bit {@code firstBit} on. */
    int getBits(int firstBit, int bitCount) {
        int limb = firstBit / LIMB_BITS;
        return (int) ((limbs[limb] | limbs[limb + 1] << LIMB_BITS) >>> (firstBit % LIMB_BITS)) & ((1 << bitCount) - 1);
    }

    /**
     * Subtracts {@code factor} times the order, shifted so that its highest bit is in {@code topLimb}. The carry of the
     * lower limbs, which may be negative, goes to the next limb that {@link #reduce} folds.
     */
    private void subtractOrder(long factor, int topLimb) {
        int firstLimb = topLimb - TOP_LIMB;
        limbs[topLimb] -= factor;
        for (int index = 0; index < ORDER_TAIL.length; index++) {
            limbs[firstLimb + index] -= factor * ORDER_TAIL[index];
        }
        for (int limb = firstLimb; limb < Math.max(TOP_LIMB, topLimb - 1); limb++) {
            limbs[limb + 1] += limbs[limb] >> LIMB_BITS;
            limbs[limb] &= LIMB_MASK;
        }
    }
}
