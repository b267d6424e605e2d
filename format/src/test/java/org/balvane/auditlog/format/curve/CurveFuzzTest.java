package org.balvane.auditlog.format.curve;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.format.EdwardsPoint.BASE;
import static org.balvane.auditlog.format.EdwardsPoint.ORDER;
import static org.balvane.auditlog.format.EdwardsPoint.PRIME;
import static org.balvane.auditlog.format.EdwardsPoint.encodeLittleEndian;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.EdwardsPoint;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignatureCheck;
import org.balvane.auditlog.format.SignatureVerifier;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.bouncycastle.util.Pack;
import org.junit.jupiter.api.Test;

/** Compares this package with AWS-LC and with textbook arithmetic. {@code -Dcurve.seeds=N} runs it for longer. */
class CurveFuzzTest {
    private static final int SEED_COUNT = Integer.getInteger("curve.seeds", 2);
    private static final List<EdwardsPoint> TORSION = EdwardsPoint.listTorsionPoints();

    /** All threads share it, so that tables are built and evicted during other checks. */
    private final SignatureVerifier verifier =
            new PrecomputingVerifier(Runnable::run, PrecomputingVerifier.NODE_CHECK_COUNT);

    @Test
    void craftedSignaturesGetTheVerdictsOfAwsLc() {
        runSeeds(random -> {
            BigInteger secret = drawNumber(random, ORDER.subtract(ONE)).add(ONE);
            BigInteger nonce = random.nextInt(4) == 0 ? ZERO : drawNumber(random, ORDER);
            int keyTorsion = random.nextInt(8);
            PublicKey key = new PublicKey(
                    BASE.multiply(secret).add(TORSION.get(keyTorsion)).encode());
            List<Bytes> commitments = TORSION.stream()
                    .map(BASE.multiply(nonce)::add)
                    .map(EdwardsPoint::encode)
                    .toList();
            for (int round = 0; round < 200; round++) {
                byte[] array = new byte[random.nextInt(300) + 1];
                random.nextBytes(array);
                Bytes message = Bytes.wrap(array, 1, array.length - 1);
                Map<SignatureCheck, Boolean> verdicts = new LinkedHashMap<>();
                for (int torsion = 0; torsion < 8; torsion++) {
                    Bytes commitment = commitments.get(torsion);
                    BigInteger challenge = EdwardsPoint.computeChallenge(commitment, key.bytes(), message);
                    BigInteger response = challenge.multiply(secret).add(nonce).mod(ORDER);
                    boolean isValid = (torsion + challenge.intValue() * keyTorsion) % 8 == 0;
                    verdicts.put(createCheck(key, message, commitment, response), isValid);
                    if (isValid) {
                        BigInteger multiple = ORDER.multiply(BigInteger.valueOf(random.nextInt(1, 15)));
                        verdicts.put(createCheck(key, message, commitment, response.add(multiple)), false);
                        verdicts.put(
                                createCheck(key, message, commitment, response.flipBit(random.nextInt(256))), false);
                        verdicts.put(createCheck(key, message, commitment, drawNumber(random, TWO.pow(256))), false);
                    }
                }
                checkVerdicts(verdicts, random);
            }
        });
    }

    @Test
    void keysWithExtremeLimbsAndExtremeScalarsGiveTheTextbookProduct() {
        runSeeds(random -> {
            for (int round = 0; round < 4; round++) {
                BigInteger y = drawNumber(random, PRIME.subtract(BigInteger.valueOf(3)))
                        .add(TWO);
                Optional<EdwardsPoint> expected = EdwardsPoint.findPoint(y);
                boolean isOdd = random.nextBoolean();
                CurvePoint point = CurvePoint.decode(new PublicKey(encodeLittleEndian(isOdd ? y.setBit(255) : y)));
                assertThat(point != null).as("y %s", y).isEqualTo(expected.isPresent());
                if (expected.isPresent()) {
                    BigInteger x = expected.get().x();
                    checkProduct(new EdwardsPoint(isOdd ? PRIME.subtract(x) : x, y), point, random);
                }
            }
        });
    }

    @Test
    void extremeCoordinatesGetTheCanonicalEncoding() {
        runSeeds(random -> {
            double[] product = new double[FieldKernel.ARRAY_LENGTH];
            double[] factor = new double[FieldKernel.ARRAY_LENGTH];
            byte[] encoding = new byte[CurvePoint.ENCODING_LENGTH];
            for (int round = 0; round < 2000; round++) {
                BigInteger z = drawNumber(random, PRIME.subtract(ONE)).add(ONE);
                BigInteger expected = drawNumber(random, PRIME);
                long[] words = Pack.littleEndianToLong(
                        encodeUnreduced(expected.multiply(z), random), 0, CurvePoint.WORD_COUNT);
                LaneElements.broadcast(words, product);
                LaneElements.broadcast(CurvePoint.invertElement(encodeUnreduced(z, random)), factor);

                FieldKernel.multiply(product, 0, product, factor, 0, factor, product);
                LaneElements.read(product, 0, encoding);

                assertThat(Bytes.wrap(encoding)).as("%s, z %s", expected, z).isEqualTo(encodeLittleEndian(expected));
            }
        });
    }

    @Test
    void extremeChallengesGetTheLeastResidue() {
        runSeeds(random -> {
            PublicScalar scalar = new PublicScalar();
            for (int round = 0; round < 20_000; round++) {
                BigInteger residue = random.nextBoolean()
                        ? drawNumber(random, ORDER)
                        : drawNumber(random, ORDER).add(TWO.pow(252)).mod(ORDER);
                BigInteger value = random.nextBoolean()
                        ? drawNumber(random, TWO.pow(512))
                        : drawNumber(random, TWO.pow(512).divide(ORDER))
                                .multiply(ORDER)
                                .add(residue);
                scalar.set(Arrays.reverse(BigIntegers.asUnsignedByteArray(64, value)), 0, 64);

                scalar.reduce();

                BigInteger actual = ZERO;
                for (int bit = 480; bit >= 0; bit -= 16) {
                    actual = actual.shiftLeft(16).add(BigInteger.valueOf(scalar.getBits(bit, 16)));
                }
                assertThat(actual).as("value %s", value).isEqualTo(value.mod(ORDER));
            }
        });
    }

    private static SignatureCheck createCheck(PublicKey key, Bytes message, Bytes commitment, BigInteger response) {
        return new SignatureCheck(
                key,
                message,
                new Signature(new Encoder()
                        .writeRaw(commitment)
                        .writeRaw(encodeLittleEndian(response))
                        .toBytes()));
    }

    /** Verifies each signature alone, and in a batch of random size and order. */
    private void checkVerdicts(Map<SignatureCheck, Boolean> expected, Random random) {
        expected.forEach(
                (check, isValid) -> assertThat(verifier.verify(check.key(), check.message(), check.signature()))
                        .as("%s", check)
                        .isEqualTo(isValid)
                        .isEqualTo(Ed25519.VERIFIER.verify(check.key(), check.message(), check.signature())));
        List<SignatureCheck> checks = List.copyOf(expected.keySet());
        List<SignatureCheck> batch = random.ints(random.nextInt(40), 0, checks.size())
                .mapToObj(checks::get)
                .toList();
        assertThat(verifier.findInvalid(batch).stream().toArray())
                .as("%s", batch)
                .containsExactly(IntStream.range(0, batch.size())
                        .filter(index -> !expected.get(batch.get(index)))
                        .toArray());
    }

    /** Adds two multiples, the second often cancelling or repeating the first. */
    private static void checkProduct(EdwardsPoint reference, CurvePoint point, Random random) {
        PointTable table = new PointTable(Objects.requireNonNull(point), PrecomputedKey.DIGIT_BITS);
        BigInteger first = drawNumber(random, TWO.pow(253));
        for (BigInteger second :
                List.of(first, first.negate(), drawNumber(random, TWO.pow(253)).negate())) {
            assertThat(PrecomputedKeys.sumMultiples(table, 1 + random.nextInt(FieldKernel.LANE_COUNT), first, second))
                    .as("%s, scalars %s and %s", reference, first, second)
                    .isEqualTo(reference
                            .multiply(first.add(second).mod(ORDER.shiftLeft(3)))
                            .encode());
        }
    }

    private static byte[] encodeUnreduced(BigInteger value, Random random) {
        BigInteger larger = value.mod(PRIME).add(PRIME);
        return encodeLittleEndian(larger.bitLength() <= 255 && random.nextBoolean() ? larger : value.mod(PRIME))
                .toByteArray();
    }

    /** Draws from 0 to {@code limit - 1}: uniformly, near either end, or with long runs of equal bits. */
    private static BigInteger drawNumber(Random random, BigInteger limit) {
        BigInteger number = ZERO;
        switch (random.nextInt(4)) {
            case 0 -> number = new BigInteger(300, random);
            case 1 -> number = BigInteger.valueOf(random.nextInt(-40, 40));
            default -> {
                for (int bit = limit.bitLength(); bit > 0; bit -= random.nextInt(1, 60)) {
                    number = number.xor(TWO.pow(bit).subtract(ONE));
                }
            }
        }
        return number.mod(limit);
    }

    private static void runSeeds(Consumer<Random> test) {
        // Random gives similar first values for consecutive seeds.
        IntStream.range(0, SEED_COUNT).parallel().forEach(seed -> test.accept(new Random(seed * 0x9e3779b97f4a7c15L)));
    }
}
