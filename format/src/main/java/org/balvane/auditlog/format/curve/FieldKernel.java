package org.balvane.auditlog.format.curve;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Multiplies one pair of elements modulo 2^255 - 19 in each vector lane. An element is the sum of 12 doubles, of which
 * limb i is a multiple of 2^w(i), with w(i) = ceil(21.25 * i). An array holds limb 0 of all lanes, then limb 1, and so on.
 *
 * <p>No operation rounds by accident. Limb i of a factor must be below 1.01 * 2^w(i + 1) in magnitude, so every partial
 * sum of column k is a multiple of 2^w(k) below 2^(w(k) + 52), which a double holds exactly. A product's limbs are below
 * half of that bound, so the sum of two products is a valid factor.
 */
final class FieldKernel {
    private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Long> WORD_SPECIES = LongVector.SPECIES_PREFERRED;

    static final int LANE_COUNT = SPECIES.length();
    static final int LIMB_COUNT = 12;
    static final int ARRAY_LENGTH = LIMB_COUNT * LANE_COUNT;

    /** Multiplying a multiple of 2^255 by this keeps its residue. */
    private static final double FOLD = 0x13p-255;

    /** Adding and subtracting the constant at index i rounds to a multiple of 2^w(i + 1). */
    private static final double[] ROUNDING_CONSTANTS = new double[LIMB_COUNT];

    /** Three limbs fill a 64-bit word. These select limb i from its word. */
    private static final int[] LIMB_SHIFTS = new int[LIMB_COUNT];

    private static final long[] LIMB_MASKS = new long[LIMB_COUNT];

    /** The bits of the double whose lowest mantissa bit has the weight 2^w(i). */
    private static final long[] LIMB_EXPONENTS = new long[LIMB_COUNT];

    static {
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            LIMB_SHIFTS[limb] = getExponent(limb) % Long.SIZE;
            LIMB_MASKS[limb] = (1L << (getExponent(limb + 1) - getExponent(limb))) - 1;
            LIMB_EXPONENTS[limb] = Double.doubleToLongBits(Math.scalb(1.0, 52 + getExponent(limb)));
            ROUNDING_CONSTANTS[limb] = Math.scalb(1.5, 52 + getExponent(limb + 1));
        }
    }

    private FieldKernel() {}

    /** Returns w({@code limb}). */
    static int getExponent(int limb) {
        return Math.ceilDiv(85 * limb, 4);
    }

    /**
     * Converts one number below 2^255 in each lane to a factor. From {@code offset} on, {@code words} holds the lowest of
     * four words of all lanes, then the next, and so on. Each is multiplied by its lane's sign, from {@code signOffset} on.
     */
    static void unpack(long[] words, int offset, double[] signs, int signOffset, double[] element) {
        DoubleVector sign = DoubleVector.fromArray(SPECIES, signs, signOffset);
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            LongVector exponent = LongVector.broadcast(WORD_SPECIES, LIMB_EXPONENTS[limb]);
            LongVector.fromArray(WORD_SPECIES, words, offset + limb / 3 * LANE_COUNT)
                    .lanewise(VectorOperators.LSHR, LIMB_SHIFTS[limb])
                    .and(LIMB_MASKS[limb])
                    .or(exponent)
                    .reinterpretAsDoubles()
                    .sub(exponent.reinterpretAsDoubles())
                    .mul(sign)
                    .intoArray(element, limb * LANE_COUNT);
        }
    }

    /**
     * Computes {@code (left + leftSign * leftTerm) * (right + rightSign * rightTerm)}, for signs of -1, 0 or 1. The
     * product may overwrite an input. No helper method takes or returns a vector: C2 might box it on the heap.
     */
    static void multiply(
            double[] left,
            double leftSign,
            double[] leftTerm,
            double[] right,
            double rightSign,
            double[] rightTerm,
            double[] product) {
        DoubleVector sign = DoubleVector.broadcast(SPECIES, rightSign);
        DoubleVector right0 =
                DoubleVector.fromArray(SPECIES, rightTerm, 0).fma(sign, DoubleVector.fromArray(SPECIES, right, 0));
        DoubleVector right1 = DoubleVector.fromArray(SPECIES, rightTerm, LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, LANE_COUNT));
        DoubleVector right2 = DoubleVector.fromArray(SPECIES, rightTerm, 2 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 2 * LANE_COUNT));
        DoubleVector right3 = DoubleVector.fromArray(SPECIES, rightTerm, 3 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 3 * LANE_COUNT));
        DoubleVector right4 = DoubleVector.fromArray(SPECIES, rightTerm, 4 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 4 * LANE_COUNT));
        DoubleVector right5 = DoubleVector.fromArray(SPECIES, rightTerm, 5 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 5 * LANE_COUNT));
        DoubleVector right6 = DoubleVector.fromArray(SPECIES, rightTerm, 6 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 6 * LANE_COUNT));
        DoubleVector right7 = DoubleVector.fromArray(SPECIES, rightTerm, 7 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 7 * LANE_COUNT));
        DoubleVector right8 = DoubleVector.fromArray(SPECIES, rightTerm, 8 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 8 * LANE_COUNT));
        DoubleVector right9 = DoubleVector.fromArray(SPECIES, rightTerm, 9 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 9 * LANE_COUNT));
        DoubleVector right10 = DoubleVector.fromArray(SPECIES, rightTerm, 10 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 10 * LANE_COUNT));
        DoubleVector right11 = DoubleVector.fromArray(SPECIES, rightTerm, 11 * LANE_COUNT)
                .fma(sign, DoubleVector.fromArray(SPECIES, right, 11 * LANE_COUNT));
        sign = DoubleVector.broadcast(SPECIES, leftSign);
        DoubleVector zero = DoubleVector.zero(SPECIES);
        DoubleVector sum0 = zero, sum1 = zero, sum2 = zero, sum3 = zero, sum4 = zero, sum5 = zero;
        DoubleVector sum6 = zero, sum7 = zero, sum8 = zero, sum9 = zero, sum10 = zero, sum11 = zero;
        for (int offset = 0; offset < ARRAY_LENGTH; offset += LANE_COUNT) {
            DoubleVector limb = DoubleVector.fromArray(SPECIES, leftTerm, offset)
                    .fma(sign, DoubleVector.fromArray(SPECIES, left, offset));
            sum0 = limb.fma(right0, sum0);
            sum1 = limb.fma(right1, sum1);
            sum2 = limb.fma(right2, sum2);
            sum3 = limb.fma(right3, sum3);
            sum4 = limb.fma(right4, sum4);
            sum5 = limb.fma(right5, sum5);
            sum6 = limb.fma(right6, sum6);
            sum7 = limb.fma(right7, sum7);
            sum8 = limb.fma(right8, sum8);
            sum9 = limb.fma(right9, sum9);
            sum10 = limb.fma(right10, sum10);
            sum11 = limb.fma(right11, sum11);
            DoubleVector folded = right11.mul(FOLD);
            right11 = right10;
            right10 = right9;
            right9 = right8;
            right8 = right7;
            right7 = right6;
            right6 = right5;
            right5 = right4;
            right4 = right3;
            right3 = right2;
            right2 = right1;
            right1 = right0;
            right0 = folded;
        }

        // Three carry chains run side by side, each into the second limb of the next. One chain would idle the
        // processor.
        DoubleVector carry;
        carry = sum0.add(ROUNDING_CONSTANTS[0]).sub(ROUNDING_CONSTANTS[0]);
        sum0 = sum0.sub(carry);
        sum1 = sum1.add(carry);
        carry = sum4.add(ROUNDING_CONSTANTS[4]).sub(ROUNDING_CONSTANTS[4]);
        sum4 = sum4.sub(carry);
        sum5 = sum5.add(carry);
        carry = sum8.add(ROUNDING_CONSTANTS[8]).sub(ROUNDING_CONSTANTS[8]);
        sum8 = sum8.sub(carry);
        sum9 = sum9.add(carry);
        carry = sum1.add(ROUNDING_CONSTANTS[1]).sub(ROUNDING_CONSTANTS[1]);
        sum1 = sum1.sub(carry);
        sum2 = sum2.add(carry);
        carry = sum5.add(ROUNDING_CONSTANTS[5]).sub(ROUNDING_CONSTANTS[5]);
        sum5 = sum5.sub(carry);
        sum6 = sum6.add(carry);
        carry = sum9.add(ROUNDING_CONSTANTS[9]).sub(ROUNDING_CONSTANTS[9]);
        sum9 = sum9.sub(carry);
        sum10 = sum10.add(carry);
        carry = sum2.add(ROUNDING_CONSTANTS[2]).sub(ROUNDING_CONSTANTS[2]);
        sum2 = sum2.sub(carry);
        sum3 = sum3.add(carry);
        carry = sum6.add(ROUNDING_CONSTANTS[6]).sub(ROUNDING_CONSTANTS[6]);
        sum6 = sum6.sub(carry);
        sum7 = sum7.add(carry);
        carry = sum10.add(ROUNDING_CONSTANTS[10]).sub(ROUNDING_CONSTANTS[10]);
        sum10 = sum10.sub(carry);
        sum11 = sum11.add(carry);
        carry = sum3.add(ROUNDING_CONSTANTS[3]).sub(ROUNDING_CONSTANTS[3]);
        sum3 = sum3.sub(carry);
        sum4 = sum4.add(carry);
        carry = sum7.add(ROUNDING_CONSTANTS[7]).sub(ROUNDING_CONSTANTS[7]);
        sum7 = sum7.sub(carry);
        sum8 = sum8.add(carry);
        carry = sum11.add(ROUNDING_CONSTANTS[11]).sub(ROUNDING_CONSTANTS[11]);
        sum11 = sum11.sub(carry);
        sum0 = sum0.add(carry.mul(FOLD));
        carry = sum4.add(ROUNDING_CONSTANTS[4]).sub(ROUNDING_CONSTANTS[4]);
        sum4 = sum4.sub(carry);
        sum5 = sum5.add(carry);
        carry = sum8.add(ROUNDING_CONSTANTS[8]).sub(ROUNDING_CONSTANTS[8]);
        sum8 = sum8.sub(carry);
        sum9 = sum9.add(carry);
        carry = sum0.add(ROUNDING_CONSTANTS[0]).sub(ROUNDING_CONSTANTS[0]);
        sum0 = sum0.sub(carry);
        sum1 = sum1.add(carry);

        sum0.intoArray(product, 0);
        sum1.intoArray(product, LANE_COUNT);
        sum2.intoArray(product, 2 * LANE_COUNT);
        sum3.intoArray(product, 3 * LANE_COUNT);
        sum4.intoArray(product, 4 * LANE_COUNT);
        sum5.intoArray(product, 5 * LANE_COUNT);
        sum6.intoArray(product, 6 * LANE_COUNT);
        sum7.intoArray(product, 7 * LANE_COUNT);
        sum8.intoArray(product, 8 * LANE_COUNT);
        sum9.intoArray(product, 9 * LANE_COUNT);
        sum10.intoArray(product, 10 * LANE_COUNT);
        sum11.intoArray(product, 11 * LANE_COUNT);
    }
}
