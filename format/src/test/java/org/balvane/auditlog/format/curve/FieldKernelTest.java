package org.balvane.auditlog.format.curve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.format.EdwardsPoint.PRIME;
import static org.balvane.auditlog.format.curve.FieldKernel.ARRAY_LENGTH;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.LIMB_COUNT;
import static org.balvane.auditlog.format.curve.FieldKernel.getExponent;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.bouncycastle.util.Arrays;
import org.junit.jupiter.api.Test;

class FieldKernelTest {
    private static final double MAX_FACTOR_SCALE = 1.01;

    private final Random random = new Random(1);

    @Test
    void everyColumnOfTheLargestFactorsFitsADouble() {
        for (int column = 0; column < LIMB_COUNT; column++) {
            double magnitude = 0;
            for (int left = 0; left < LIMB_COUNT; left++) {
                int right = Math.floorMod(column - left, LIMB_COUNT);
                int foldedBitCount = left > column ? 255 : 0;
                assertThat(getExponent(left) + getExponent(right) - foldedBitCount)
                        .isGreaterThanOrEqualTo(getExponent(column));
                magnitude += Math.scalb(
                        MAX_FACTOR_SCALE * MAX_FACTOR_SCALE * (left > column ? 19 : 1),
                        getExponent(left + 1) + getExponent(right + 1) - foldedBitCount);
            }
            assertThat(magnitude).isLessThan(Math.scalb(1.0, getExponent(column) + 52));
        }
    }

    @Test
    void productsAreExactAndReduced() {
        double half = MAX_FACTOR_SCALE / 2;
        for (int round = 0; round < 50; round++) {
            checkProduct(() -> half - random.nextDouble(1e-5), 1);
            checkProduct(() -> random.nextBoolean() ? half : -half, 1);
            checkProduct(() -> random.nextDouble(-half, half), -1);
            checkProduct(() -> random.nextDouble(-1e-6, 1e-6), -1);
            checkProduct(() -> random.nextDouble(MAX_FACTOR_SCALE), 0);
        }
    }

    @Test
    void writtenElementsAreValidFactors() {
        double[] lanes = new double[ARRAY_LENGTH];

        long[] words = new long[CurvePoint.WORD_COUNT * LANE_COUNT];
        for (int index = 0; index < words.length; index++) {
            words[index] = index < 3 * LANE_COUNT ? -1 : Long.MAX_VALUE;
        }

        FieldKernel.unpack(
                words, 0, DoubleStream.generate(() -> -1).limit(LANE_COUNT).toArray(), 0, lanes);

        assertThat(getValue(lanes, 0)).isEqualTo(BigInteger.ONE.subtract(BigInteger.TWO.pow(255)));
        checkLimbs(lanes, 1);

        LaneElements.broadcast(new long[] {-1, -1, -1, Long.MAX_VALUE}, lanes);

        assertThat(getValue(lanes, LANE_COUNT - 1))
                .isEqualTo(BigInteger.TWO.pow(255).subtract(BigInteger.ONE));
        checkLimbs(lanes, 1);
    }

    /** {@code scales} gives each input limb as a fraction of the next limb's weight. */
    private static void checkProduct(DoubleSupplier scales, int sign) {
        double[][] inputs =
                IntStream.range(0, 4).mapToObj(_ -> createElements(scales)).toArray(double[][]::new);
        double[] product = new double[ARRAY_LENGTH];

        FieldKernel.multiply(inputs[0], sign, inputs[1], inputs[2], sign, inputs[3], product);

        checkLimbs(product, MAX_FACTOR_SCALE / 2);
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            BigInteger left =
                    getValue(inputs[0], lane).add(getValue(inputs[1], lane).multiply(BigInteger.valueOf(sign)));
            BigInteger right =
                    getValue(inputs[2], lane).add(getValue(inputs[3], lane).multiply(BigInteger.valueOf(sign)));
            byte[] encoding = new byte[CurvePoint.ENCODING_LENGTH];
            LaneElements.read(product, lane, encoding);
            assertThat(new BigInteger(1, Arrays.reverse(encoding)))
                    .isEqualTo(left.multiply(right).mod(PRIME));
        }
    }

    private static void checkLimbs(double[] lanes, double maxScale) {
        for (int index = 0; index < ARRAY_LENGTH; index++) {
            int limb = index / LANE_COUNT;
            assertThat(Math.abs(lanes[index])).isLessThan(Math.scalb(maxScale, getExponent(limb + 1)));
            assertThat(Math.abs(lanes[index]) % Math.scalb(1.0, getExponent(limb)))
                    .isZero();
        }
    }

    private static double[] createElements(DoubleSupplier scales) {
        return IntStream.range(0, ARRAY_LENGTH)
                .map(index -> index / LANE_COUNT)
                .mapToDouble(limb -> Math.scalb(
                        Math.rint(Math.scalb(scales.getAsDouble(), getExponent(limb + 1) - getExponent(limb))),
                        getExponent(limb)))
                .toArray();
    }

    private static BigInteger getValue(double[] lanes, int lane) {
        return IntStream.range(0, LIMB_COUNT)
                .mapToObj(limb -> new BigDecimal(lanes[limb * LANE_COUNT + lane]).toBigIntegerExact())
                .reduce(BigInteger.ZERO, BigInteger::add);
    }
}
