package org.balvane.auditlog.format.curve;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.format.EdwardsPoint.BASE;
import static org.balvane.auditlog.format.EdwardsPoint.ORDER;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.PublicKey;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointTableTest {
    @ParameterizedTest
    @ValueSource(ints = {6, 10})
    void extremeDigitsAndCarriesGiveTheTextbookProduct(int digitBits) {
        PointTable table =
                new PointTable(Objects.requireNonNull(CurvePoint.decode(new PublicKey(BASE.encode()))), digitBits);
        BigInteger largestDigits = ZERO;
        for (int bit = digitBits - 1; bit < 253; bit += digitBits) {
            largestDigits = largestDigits.setBit(bit);
        }

        for (BigInteger magnitude : List.of(
                ZERO,
                ONE,
                TWO.pow(248).subtract(ONE),
                TWO.pow(252),
                TWO.pow(253).subtract(ONE),
                ORDER.subtract(ONE),
                largestDigits,
                largestDigits.add(ONE),
                largestDigits.subtract(ONE))) {
            for (BigInteger scalar : List.of(magnitude, magnitude.negate())) {
                Bytes expected = BASE.multiply(scalar.mod(ORDER)).encode();
                for (int sumCount = 1; sumCount <= FieldKernel.LANE_COUNT; sumCount++) {
                    assertThat(PrecomputedKeys.sumMultiples(table, sumCount, scalar))
                            .as("scalar %s, %d sums", scalar, sumCount)
                            .isEqualTo(expected);
                }
            }
        }
    }
}
