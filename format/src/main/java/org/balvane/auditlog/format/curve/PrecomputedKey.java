package org.balvane.auditlog.format.curve;

import java.math.BigInteger;
import java.security.MessageDigest;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.PublicKey;
import org.balvane.auditlog.format.Signature;
import org.bouncycastle.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An Ed25519 public key with a table of its multiples. It applies the rule of AWS-LC: S is below the group order, and R
 * is the canonical encoding of [S]B - [k]A. Immutable.
 */
final class PrecomputedKey {
    /** A table of 77 KiB. */
    private static final int KEY_DIGIT_BITS = 5;

    /** A table of 696 KiB, which all keys share. */
    private static final int BASE_DIGIT_BITS = 9;

    static final int MAX_ADDEND_COUNT =
            PointTable.getDigitCount(KEY_DIGIT_BITS) + PointTable.getDigitCount(BASE_DIGIT_BITS);

    private static final int HALF_LENGTH = Signature.LENGTH / 2;
    private static final PointTable BASE_TABLE = new PointTable(CurvePoint.BASE, BASE_DIGIT_BITS);
    private static final ThreadLocal<MessageDigest> DIGEST =
            ThreadLocal.withInitial(() -> Hash.createDigest("SHA-512"));
    private static final ThreadLocal<PointSum> SUM = ThreadLocal.withInitial(() -> new PointSum(MAX_ADDEND_COUNT));

    private final PublicKey key;

    /** Null if the key is not on the curve. */
    private final @Nullable PointTable table;

    PrecomputedKey(PublicKey key) {
        CurvePoint point = CurvePoint.decode(key);
        this.key = key;
        this.table = point == null ? null : new PointTable(point, KEY_DIGIT_BITS);
    }

    boolean verify(Bytes message, Signature signature) {
        Bytes commitment = signature.bytes().slice(0, HALF_LENGTH);
        BigInteger response =
                readScalar(signature.bytes().slice(HALF_LENGTH, HALF_LENGTH).toByteArray());
        if (table == null || response.compareTo(CurvePoint.GROUP_ORDER) >= 0) {
            return false;
        }
        MessageDigest digest = DIGEST.get();
        digest.update(commitment.array(), commitment.offset(), HALF_LENGTH);
        digest.update(key.bytes().array(), key.bytes().offset(), PublicKey.LENGTH);
        digest.update(message.array(), message.offset(), message.length());
        BigInteger challenge = readScalar(digest.digest()).mod(CurvePoint.GROUP_ORDER);

        // The challenge is negated as an integer, not modulo the group order: the key may have a small-order component.
        PointSum sum = SUM.get();
        BASE_TABLE.addMultiple(response, sum);
        table.addMultiple(challenge.negate(), sum);
        return sum.finish().equals(commitment);
    }

    private static BigInteger readScalar(byte[] littleEndian) {
        return new BigInteger(1, Arrays.reverse(littleEndian));
    }
}
