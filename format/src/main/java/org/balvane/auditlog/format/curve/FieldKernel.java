package org.balvane.auditlog.format.curve;

import jdk.incubator.vector.DoubleVector;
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

    static final int LANE_COUNT = SPECIES.length();
    static final int LIMB_COUNT = 12;
    static final int ARRAY_LENGTH = LIMB_COUNT * LANE_COUNT;

    /** Multiplying a multiple of 2^255 by this keeps its residue. */
    private static final double FOLD = 0x13p-255;

    /** Adding and subtracting the constant at index i rounds to a multiple of 2^w(i + 1). */
    private static final double[] ROUNDING_CONSTANTS = new double[LIMB_COUNT];

    static {
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            ROUNDING_CONSTANTS[limb] = Math.scalb(1.5, 52 + getExponent(limb + 1));
        }
    }

    private FieldKernel() {}

    /** Returns w({@code limb}). */
    static int getExponent(int limb) {
        return Math.ceilDiv(85 * limb, 4);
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

        DoubleVector carry = zero;
        for (int limb = 0; limb < LIMB_COUNT; limb++) {
            DoubleVector sum =
                    DoubleVector.fromArray(SPECIES, product, limb * LANE_COUNT).add(carry);
            carry = sum.add(ROUNDING_CONSTANTS[limb]).sub(ROUNDING_CONSTANTS[limb]);
            sum.sub(carry).intoArray(product, limb * LANE_COUNT);
        }
        DoubleVector lowest = DoubleVector.fromArray(SPECIES, product, 0).add(carry.mul(FOLD));
        carry = lowest.add(ROUNDING_CONSTANTS[0]).sub(ROUNDING_CONSTANTS[0]);
        lowest.sub(carry).intoArray(product, 0);
        DoubleVector.fromArray(SPECIES, product, LANE_COUNT).add(carry).intoArray(product, LANE_COUNT);
    }
}
