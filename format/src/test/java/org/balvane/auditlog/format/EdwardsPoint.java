package org.balvane.auditlog.format;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.bouncycastle.util.Arrays;

/** Textbook affine arithmetic on edwards25519, to craft signatures that no library would produce. */
public record EdwardsPoint(BigInteger x, BigInteger y) {
    public static final BigInteger PRIME = TWO.pow(255).subtract(BigInteger.valueOf(19));
    public static final BigInteger ORDER = TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
    private static final BigInteger D = divide(BigInteger.valueOf(-121665), BigInteger.valueOf(121666));
    static final EdwardsPoint IDENTITY = new EdwardsPoint(ZERO, ONE);
    public static final EdwardsPoint BASE =
            findPoint(divide(BigInteger.valueOf(4), BigInteger.valueOf(5))).orElseThrow();

    /** Returns the point with this {@code y} and an even x. */
    public static Optional<EdwardsPoint> findPoint(BigInteger y) {
        BigInteger square = divide(y.pow(2).subtract(ONE), D.multiply(y.pow(2)).add(ONE));
        BigInteger x = square.modPow(PRIME.add(BigInteger.valueOf(3)).shiftRight(3), PRIME);
        if (!x.pow(2).mod(PRIME).equals(square)) {
            x = x.multiply(TWO.modPow(PRIME.subtract(ONE).shiftRight(2), PRIME)).mod(PRIME);
        }
        return x.pow(2).mod(PRIME).equals(square)
                ? Optional.of(new EdwardsPoint(x.testBit(0) ? PRIME.subtract(x) : x, y))
                : Optional.empty();
    }

    /** Returns 0 to 7 times a point of order 8. */
    public static List<EdwardsPoint> listTorsionPoints() {
        EdwardsPoint generator = IntStream.range(2, 100)
                .mapToObj(y -> findPoint(BigInteger.valueOf(y)))
                .flatMap(point -> point.map(found -> found.multiply(ORDER)).stream())
                .filter(point -> !point.multiply(BigInteger.valueOf(4)).equals(IDENTITY))
                .findFirst()
                .orElseThrow();
        return IntStream.range(0, 8)
                .mapToObj(i -> generator.multiply(BigInteger.valueOf(i)))
                .toList();
    }

    /** Returns the k of RFC 8032, section 5.1.7, modulo the group order. */
    public static BigInteger computeChallenge(Bytes commitment, Bytes key, Bytes message) {
        Bytes input = new Encoder()
                .writeRaw(commitment)
                .writeRaw(key)
                .writeRaw(message)
                .toBytes();
        return new BigInteger(1, Arrays.reverse(Hash.createDigest("SHA-512").digest(input.toByteArray()))).mod(ORDER);
    }

    public static Bytes encodeLittleEndian(BigInteger value) {
        byte[] bytes = new byte[32];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = value.shiftRight(8 * i).byteValue();
        }
        return Bytes.wrap(bytes);
    }

    public Bytes encode() {
        return encodeLittleEndian(x.testBit(0) ? y.setBit(255) : y);
    }

    public EdwardsPoint add(EdwardsPoint other) {
        BigInteger product = D.multiply(x).multiply(other.x).multiply(y).multiply(other.y);
        return new EdwardsPoint(
                divide(x.multiply(other.y).add(other.x.multiply(y)), ONE.add(product)),
                divide(y.multiply(other.y).add(x.multiply(other.x)), ONE.subtract(product)));
    }

    public EdwardsPoint multiply(BigInteger scalar) {
        EdwardsPoint sum = IDENTITY;
        for (int bit = scalar.bitLength() - 1; bit >= 0; bit--) {
            sum = sum.add(sum);
            sum = scalar.testBit(bit) ? sum.add(this) : sum;
        }
        return sum;
    }

    private static BigInteger divide(BigInteger dividend, BigInteger divisor) {
        return dividend.multiply(divisor.modInverse(PRIME)).mod(PRIME);
    }
}
