package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ADDEND_LENGTH;

import java.math.BigInteger;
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

    /** For each digit position p, the addends of 1 to {@code maxDigit} times 2^(p * digitBits) times the point. */
    private final long[] addends;

    PointTable(CurvePoint point, int digitBits) {
        this.digitBits = digitBits;
        maxDigit = 1 << (digitBits - 1);
        List<CurvePoint> multiples = new ArrayList<>();
        CurvePoint unit = point;
        for (int position = 0; position < getDigitCount(digitBits); position++) {
            multiples.add(unit);
            for (int digit = 2; digit <= maxDigit; digit++) {
                multiples.add(multiples.getLast().add(unit));
            }
            unit = multiples.getLast().add(multiples.getLast());
        }
        addends = CurvePoint.toAddends(multiples);
    }

    static int getDigitCount(int digitBits) {
        return Math.ceilDiv(SCALAR_BITS, digitBits);
    }

    /** Adds {@code scalar} times the point to {@code sum}. The scalar's magnitude must be below 2^253. */
    void addMultiple(BigInteger scalar, PointSum sum) {
        byte[] magnitude = scalar.abs().toByteArray();
        int remainingByteCount = magnitude.length;
        int bits = 0;
        int bitCount = 0;
        for (int position = 0; remainingByteCount > 0 || bits != 0; position++) {
            for (; bitCount < digitBits && remainingByteCount > 0; bitCount += Byte.SIZE) {
                bits += (magnitude[--remainingByteCount] & 0xff) << bitCount;
            }
            int digit = ((bits + maxDigit) & (2 * maxDigit - 1)) - maxDigit;
            bits = (bits - digit) >> digitBits;
            bitCount -= digitBits;
            if (digit != 0) {
                sum.add(
                        addends,
                        (position * maxDigit + Math.abs(digit) - 1) * ADDEND_LENGTH,
                        digit * scalar.signum() < 0);
            }
        }
    }
}
