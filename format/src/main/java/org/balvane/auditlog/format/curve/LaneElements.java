package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.WORD_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.LIMB_COUNT;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/** Moves field elements into and out of the arrays of {@link FieldKernel}. Each 64-bit word spans three limbs. */
final class LaneElements {
    private static final double[] WEIGHTS = IntStream.range(0, LIMB_COUNT)
            .mapToDouble(limb -> Math.scalb(1.0, FieldKernel.getExponent(limb)))
            .toArray();

    private LaneElements() {}

    /** Writes {@code sign} times the element at {@code offset} in {@code words}, which is below 2^255, to {@code lane}. */
    static void write(long[] words, int offset, double sign, double[] lanes, int lane) {
        writeWord(words[offset], 22, 43, sign, lanes, lane);
        writeWord(words[offset + 1], 21, 43, sign * 0x1p64, lanes, lane + 3 * LANE_COUNT);
        writeWord(words[offset + 2], 21, 42, sign * 0x1p128, lanes, lane + 6 * LANE_COUNT);
        writeWord(words[offset + 3], 21, 42, sign * 0x1p192, lanes, lane + 9 * LANE_COUNT);
    }

    /** Returns the product in {@code lane} as a little-endian number below 2^255 with the same residue. */
    static byte[] read(double[] lanes, int lane) {
        long[] limbs = new long[LIMB_COUNT];
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            limbs[limb] = (long) (lanes[limb * LANE_COUNT + lane] / WEIGHTS[limb]);
        }
        // A product's magnitude is about 2^254 at most. If it is negative the carry is -1, and the second pass adds p.
        propagateCarries(limbs, 19 * propagateCarries(limbs, 0));
        long[] words = new long[WORD_COUNT];
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            words[limb / 3] |= limbs[limb] << (FieldKernel.getExponent(limb) % Long.SIZE);
        }
        ByteBuffer encoding = ByteBuffer.allocate(WORD_COUNT * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        encoding.asLongBuffer().put(words);
        return encoding.array();
    }

    /** The word's second and third limbs start at {@code middleBit} and {@code highBit}. */
    private static void writeWord(long word, int middleBit, int highBit, double scale, double[] lanes, int index) {
        lanes[index] = (double) (word & ((1L << middleBit) - 1)) * scale;
        lanes[index + LANE_COUNT] = (double) (word & ((1L << highBit) - (1L << middleBit))) * scale;
        lanes[index + 2 * LANE_COUNT] = (double) (word >>> highBit) * (scale * (double) (1L << highBit));
    }

    /** Adds {@code addend}, makes every limb non-negative and minimal, and returns the carry out of the last one. */
    private static long propagateCarries(long[] limbs, long addend) {
        long carry = addend;
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            int bitCount = FieldKernel.getExponent(limb + 1) - FieldKernel.getExponent(limb);
            long sum = limbs[limb] + carry;
            limbs[limb] = sum & ((1L << bitCount) - 1);
            carry = sum >> bitCount;
        }
        return carry;
    }
}
