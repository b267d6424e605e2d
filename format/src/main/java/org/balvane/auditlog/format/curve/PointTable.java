package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ADDEND_LENGTH;

import java.util.ArrayList;
import java.util.List;

/**
 * Multiples of one point, with which a scalar multiplication takes one addition per signed digit and no doubling.
 * Immutable.
 */
final class PointTable {
    /** The bits of the group order, and one for the carry of the signed digits. */
    private static final int SCALAR_BITS = 254;

    private final int digitBits;
    private final int maxDigit;

    /** For each digit position p, the addends of 0 to {@code maxDigit} times 2^(p * digitBits) times the point. */
    private final long[] addends;

    PointTable(CurvePoint point, int digitBits) {
        this.digitBits = digitBits;
        maxDigit = 1 << (digitBits - 1);
        List<CurvePoint> multiples = new ArrayList<>();
        CurvePoint unit = point;
        for (int position = 0; position < getDigitCount(digitBits); position++) {
            multiples.add(CurvePoint.IDENTITY);
            for (int digit = 1; digit <= maxDigit; digit++) {
                multiples.add(multiples.getLast().add(unit));
            }
            unit = multiples.getLast().add(multiples.getLast());
        }
        addends = CurvePoint.toAddends(multiples);
    }

    static int getDigitCount(int digitBits) {
        return Math.ceilDiv(SCALAR_BITS, digitBits);
    }

    /** Adds {@code scalar}, which is below 2^253, times the point to sum {@code sumIndex}, or subtracts that. */
    void addMultiple(PublicScalar scalar, boolean isSubtracted, PointSums sums, int sumIndex) {
        int digitCount = getDigitCount(digitBits);
        int carry = 0;
        for (int position = 0; position < digitCount; position++) {
            int bits = scalar.getBits(position * digitBits, digitBits) + carry;
            // The digit is above -maxDigit, and at most maxDigit.
            carry = (bits + maxDigit - 1) >> digitBits;
            int digit = bits - (carry << digitBits);
            sums.add(
                    sumIndex,
                    addends,
                    (position * (maxDigit + 1) + Math.abs(digit)) * ADDEND_LENGTH,
                    carry ^ (isSubtracted ? 1 : 0));
        }
    }
}
