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
import java.util.List;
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
import org.balvane.auditlog.format.SignatureVerifier;
import org.junit.jupiter.api.Test;

/** Compares this package with AWS-LC and with textbook arithmetic. {@code -Dcurve.seeds=N} runs it for longer. */
class CurveFuzzTest {
    private static final int SEED_COUNT = Integer.getInteger("curve.seeds", 2);
    private static final List<EdwardsPoint> TORSION = EdwardsPoint.listTorsionPoints();

    /** All threads share it, so that tables are built and evicted during other checks. */
    private final SignatureVerifier verifier = new PrecomputingVerifier(Runnable::run);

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
                for (int torsion = 0; torsion < 8; torsion++) {
                    Bytes commitment = commitments.get(torsion);
                    BigInteger challenge = EdwardsPoint.computeChallenge(commitment, key.bytes(), message);
                    BigInteger response = challenge.multiply(secret).add(nonce).mod(ORDER);
                    boolean isValid = (torsion + challenge.intValue() * keyTorsion) % 8 == 0;
                    checkVerdict(key, message, commitment, response, isValid);
                    if (isValid) {
                        BigInteger multiple = ORDER.multiply(BigInteger.valueOf(random.nextInt(1, 15)));
                        checkVerdict(key, message, commitment, response.add(multiple), false);
                        checkVerdict(key, message, commitment, response.flipBit(random.nextInt(256)), false);
                        checkVerdict(key, message, commitment, drawNumber(random, TWO.pow(256)), false);
                    }
                }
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
            for (int round = 0; round < 1000; round++) {
                BigInteger z = drawNumber(random, PRIME.subtract(ONE)).add(ONE);
                EdwardsPoint expected = new EdwardsPoint(drawNumber(random, PRIME), drawNumber(random, PRIME));

                Bytes actual = CurvePoint.encode(
                        encodeUnreduced(expected.x().multiply(z), random),
                        encodeUnreduced(expected.y().multiply(z), random),
                        encodeUnreduced(z, random));

                assertThat(actual).as("%s, z %s", expected, z).isEqualTo(expected.encode());
            }
        });
    }

    private void checkVerdict(PublicKey key, Bytes message, Bytes commitment, BigInteger response, boolean expected) {
        Signature signature = new Signature(new Encoder()
                .writeRaw(commitment)
                .writeRaw(encodeLittleEndian(response))
                .toBytes());
        assertThat(verifier.verify(key, message, signature))
                .as("%s %s %s", key, message, signature)
                .isEqualTo(expected)
                .isEqualTo(Ed25519.VERIFIER.verify(key, message, signature));
    }

    /** Adds two multiples, the second often cancelling or repeating the first. */
    private static void checkProduct(EdwardsPoint reference, CurvePoint point, Random random) {
        PointTable table = new PointTable(Objects.requireNonNull(point), 5);
        PointSum sum = new PointSum(2 * PointTable.getDigitCount(5));
        BigInteger first = drawNumber(random, TWO.pow(253));
        for (BigInteger second :
                List.of(first, first.negate(), drawNumber(random, TWO.pow(253)).negate())) {
            table.addMultiple(first, sum);
            table.addMultiple(second, sum);

            assertThat(sum.finish())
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
