package org.balvane.auditlog.format.curve;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.PublicKey;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/**
 * A point of edwards25519 in extended coordinates, on Bouncy Castle's field arithmetic. It serves {@link Ecvrf}. For signatures, it builds
 * the tables; {@link PointSums} does the rest. As in that library's own formulas, every factor is a sum of at most two
 * products, which its limbs hold without a carry. Immutable.
 */
final class CurvePoint {
    /** The little-endian words of a canonical field element. */
    static final int WORD_COUNT = 4;

    /** An addend is an affine point stored as the three elements (y - x) / 2, (y + x) / 2 and d * x * y. */
    static final int ADDEND_LENGTH = 3 * WORD_COUNT;

    static final int ENCODING_LENGTH = 32;
    static final BigInteger GROUP_ORDER =
            BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

    private static final int[] D = multiply(createElement(-121665), invert(createElement(121666)));
    private static final int[] HALF = invert(createElement(2));

    static final CurvePoint IDENTITY =
            new CurvePoint(createElement(0), createElement(1), createElement(1), createElement(0));

    static final CurvePoint BASE =
            Objects.requireNonNull(decode(Bytes.wrap(HexFormat.of().parseHex("58" + "66".repeat(31)))));

    private final int[] x;
    private final int[] y;
    private final int[] z;

    /** Equals x * y / z. */
    private final int[] t;

    private CurvePoint(int[] x, int[] y, int[] z, int[] t) {
        this.x = x;
        this.y = y;
        this.z = z;
        this.t = t;
    }

    static @Nullable CurvePoint decode(PublicKey key) {
        return decode(key.bytes());
    }

    /** Decodes {@code point} as in RFC 8032, section 5.1.3, or returns null if it is not on the curve or not canonical. */
    static @Nullable CurvePoint decode(Bytes point) {
        byte[] encoding = point.toByteArray();
        int[] y = decodeElement(encoding);
        int[] numerator = multiply(y, y);
        int[] denominator = multiply(D, numerator);
        X25519Field.subOne(numerator);
        X25519Field.addOne(denominator);
        int[] x = X25519Field.create();
        if (!X25519Field.sqrtRatioVar(numerator, denominator, x)) {
            return null;
        }
        if ((encodeElement(x)[0] & 1) != (encoding[ENCODING_LENGTH - 1] & 0xff) >>> 7) {
            x = multiply(x, createElement(-1));
        }
        // The encodings differ if y is not below the prime, or if x is 0 and its sign bit is set.
        return encodeAffine(x, y, createElement(1)).equals(point)
                ? new CurvePoint(x, y, createElement(1), multiply(x, y))
                : null;
    }

    /** Returns the words of the inverse of {@code element}, a little-endian number below 2^255. */
    static long[] invertElement(byte[] element) {
        return toWords(invert(decodeElement(element)));
    }

    /** Returns the words of d. */
    static long[] getCurveConstant() {
        return toWords(D);
    }

    /** Returns {@code points} as consecutive addends, with one inversion for all. */
    static long[] toAddends(List<CurvePoint> points) {
        int[][] prefixProducts = new int[points.size() + 1][];
        prefixProducts[0] = createElement(1);
        for (int index = 0; index < points.size(); index++) {
            prefixProducts[index + 1] = multiply(prefixProducts[index], points.get(index).z);
        }
        int[] prefixInverse = invert(prefixProducts[points.size()]);
        long[] addends = new long[points.size() * ADDEND_LENGTH];
        for (int index = points.size() - 1; index >= 0; index--) {
            CurvePoint point = points.get(index);
            int[] inverseZ = multiply(prefixInverse, prefixProducts[index]);
            int[] halfInverseZ = multiply(inverseZ, HALF);
            int offset = index * ADDEND_LENGTH;
            writeWords(multiply(subtract(point.y, point.x), halfInverseZ), addends, offset);
            writeWords(multiply(add(point.y, point.x), halfInverseZ), addends, offset + WORD_COUNT);
            writeWords(multiply(multiply(point.t, inverseZ), D), addends, offset + 2 * WORD_COUNT);
            prefixInverse = multiply(prefixInverse, point.z);
        }
        return addends;
    }

    /** Returns the sum. The formula is complete: it also holds for equal points and for points of small order. */
    CurvePoint add(CurvePoint other) {
        int[] a = multiply(subtract(y, x), subtract(other.y, other.x));
        int[] b = multiply(add(y, x), add(other.y, other.x));
        int[] c = multiply(multiply(add(t, t), other.t), D);
        int[] d = multiply(add(z, z), other.z);
        int[] e = subtract(b, a);
        int[] f = subtract(d, c);
        int[] g = add(d, c);
        int[] h = add(b, a);
        return new CurvePoint(multiply(e, f), multiply(g, h), multiply(f, g), multiply(e, h));
    }

    /** Returns the multiple by the little-endian {@code scalar}. No branch or memory access depends on its bits. */
    CurvePoint multiply(Bytes scalar) {
        byte[] digits = scalar.toByteArray();
        CurvePoint product = IDENTITY;
        for (int bit = Byte.SIZE * digits.length - 1; bit >= 0; bit--) {
            product = product.add(product);
            CurvePoint sum = product.add(this);
            int mask = -((digits[bit / Byte.SIZE] >> (bit % Byte.SIZE)) & 1);
            // The doubled point is not shared yet.
            X25519Field.cmov(mask, sum.x, 0, product.x, 0);
            X25519Field.cmov(mask, sum.y, 0, product.y, 0);
            X25519Field.cmov(mask, sum.z, 0, product.z, 0);
            X25519Field.cmov(mask, sum.t, 0, product.t, 0);
        }
        return product;
    }

    CurvePoint negate() {
        return new CurvePoint(multiply(x, createElement(-1)), y, z, multiply(t, createElement(-1)));
    }

    /** Returns the multiple by 8. */
    CurvePoint clearCofactor() {
        CurvePoint doubled = add(this);
        CurvePoint quadrupled = doubled.add(doubled);
        return quadrupled.add(quadrupled);
    }

    boolean hasSmallOrder() {
        return clearCofactor().encode().equals(IDENTITY.encode());
    }

    /** Returns the canonical encoding. The inversion takes constant time, because z may depend on a secret. */
    Bytes encode() {
        int[] inverseZ = X25519Field.create();
        X25519Field.inv(z, inverseZ);
        return encodeAffine(x, y, inverseZ);
    }

    private static Bytes encodeAffine(int[] x, int[] y, int[] inverseZ) {
        byte[] encoding = encodeElement(multiply(y, inverseZ));
        encoding[ENCODING_LENGTH - 1] |= (byte) (encodeElement(multiply(x, inverseZ))[0] << 7);
        return Bytes.wrap(encoding);
    }

    private static int[] add(int[] left, int[] right) {
        int[] sum = X25519Field.create();
        X25519Field.add(left, right, sum);
        return sum;
    }

    private static int[] subtract(int[] left, int[] right) {
        int[] difference = X25519Field.create();
        X25519Field.sub(left, right, difference);
        return difference;
    }

    private static int[] multiply(int[] left, int[] right) {
        int[] product = X25519Field.create();
        X25519Field.mul(left, right, product);
        return product;
    }

    private static int[] invert(int[] element) {
        int[] inverse = X25519Field.create();
        X25519Field.invVar(element, inverse);
        return inverse;
    }

    private static int[] createElement(int value) {
        int[] element = X25519Field.create();
        element[0] = value;
        return element;
    }

    private static int[] decodeElement(byte[] encoding) {
        int[] element = X25519Field.create();
        X25519Field.decode255(encoding, element);
        return element;
    }

    private static byte[] encodeElement(int[] element) {
        int[] canonical = element.clone();
        X25519Field.normalize(canonical);
        byte[] encoding = new byte[ENCODING_LENGTH];
        X25519Field.encode(canonical, encoding);
        return encoding;
    }

    private static long[] toWords(int[] element) {
        long[] words = new long[WORD_COUNT];
        writeWords(element, words, 0);
        return words;
    }

    private static void writeWords(int[] element, long[] words, int offset) {
        ByteBuffer.wrap(encodeElement(element))
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words, offset, WORD_COUNT);
    }
}
