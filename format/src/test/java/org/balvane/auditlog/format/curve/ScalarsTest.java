package org.balvane.auditlog.format.curve;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;

class ScalarsTest {
    private static final BigInteger ORDER = CurvePoint.GROUP_ORDER;

    @Test
    void reductionMatchesBigInteger() {
        for (BigInteger value : createValues(512)) {
            assertThat(Scalars.reduce(encodeNumber(value, 64))).isEqualTo(encodeNumber(value.mod(ORDER), 32));
        }
    }

    @Test
    void multiplyAddMatchesBigInteger() {
        List<BigInteger> values = createValues(256);
        for (BigInteger left : values) {
            for (BigInteger right : values) {
                for (BigInteger addend : values) {
                    assertThat(Scalars.multiplyAdd(
                                    encodeNumber(left, 32), encodeNumber(right, 32), encodeNumber(addend, 32)))
                            .isEqualTo(encodeNumber(
                                    left.multiply(right).add(addend).mod(ORDER), 32));
                }
            }
        }
    }

    /** Returns the boundary values, and random ones of {@code bitCount} bits. */
    private static List<BigInteger> createValues(int bitCount) {
        Random random = new Random(1);
        return Stream.concat(
                        Stream.of(
                                BigInteger.ZERO,
                                BigInteger.ONE,
                                ORDER.subtract(BigInteger.ONE),
                                ORDER,
                                ORDER.add(BigInteger.ONE),
                                BigInteger.TWO.pow(bitCount).subtract(BigInteger.ONE)),
                        Stream.generate(() -> new BigInteger(bitCount, random)).limit(10))
                .toList();
    }

    private static Bytes encodeNumber(BigInteger value, int length) {
        return Bytes.wrap(Arrays.reverse(BigIntegers.asUnsignedByteArray(length, value)));
    }
}
