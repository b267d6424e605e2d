package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.WORD_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.LIMB_COUNT;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.bouncycastle.util.Pack;

/** Moves single field elements into and out of the arrays of {@link FieldKernel}. Each 64-bit word spans three limbs. */
final class LaneElements {
    private static final int[] EXPONENTS =
            IntStream.rangeClosed(0, LIMB_COUNT).map(FieldKernel::getExponent).toArray();
    private static final double[] WEIGHTS =
            Arrays.stream(EXPONENTS).mapToDouble(bits -> Math.scalb(1.0, bits)).toArray();

    private LaneElements() {}

    /** Writes {@code words}, a number below 2^255, to every lane. */
    static void broadcast(long[] words, double[] lanes) {
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            long bits = (words[limb / 3] >>> (EXPONENTS[limb] % Long.SIZE)) & getMask(limb);
            Arrays.fill(lanes, limb * LANE_COUNT, (limb + 1) * LANE_COUNT, (double) bits * WEIGHTS[limb]);
        }
    }

    /** Writes the canonical encoding of the product in {@code lane} to the first 32 bytes of {@code encoding}. */
    static void read(double[] lanes, int lane, byte[] encoding) {
        long carry = 0;
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            carry = (carry + getLimb(lanes, lane, limb)) >> getBitCount(limb);
        }
        // A product's magnitude is about 2^254 at most. If it is negative the carry is -1, and the second pass adds p.
        carry *= 19;
        for (int wordIndex = 0; wordIndex < WORD_COUNT; wordIndex++) {
            long word = 0;
            for (int limb = 3 * wordIndex; limb < 3 * wordIndex + 3; limb++) {
                long sum = carry + getLimb(lanes, lane, limb);
                word |= (sum & getMask(limb)) << (EXPONENTS[limb] % Long.SIZE);
                carry = sum >> getBitCount(limb);
            }
            Pack.longToLittleEndian(word, encoding, wordIndex * Long.BYTES);
        }
    }

    private static long getLimb(double[] lanes, int lane, int limb) {
        return (long) (lanes[limb * LANE_COUNT + lane] / WEIGHTS[limb]);
    }

    private static int getBitCount(int limb) {
        return EXPONENTS[limb + 1] - EXPONENTS[limb];
    }

    private static long getMask(int limb) {
        return (1L << getBitCount(limb)) - 1;
    }
}
