package org.balvane.auditlog.format.curve;

import java.math.BigInteger;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.EdwardsPoint;
import org.balvane.auditlog.format.SignatureVerifier;

/** Gives tests in other packages access to {@link PrecomputedKey}. */
public final class PrecomputedKeys {
    private PrecomputedKeys() {}

    /** Returns a single-threaded verifier that uses a table from the first check on. */
    public static SignatureVerifier createVerifier() {
        return new PrecomputingVerifier(Runnable::run, 0);
    }

    /** Returns the encoding of the sum of the multiples of {@code table}'s point by {@code scalars}, computed as the last of {@code sumCount} sums. */
    static Bytes sumMultiples(PointTable table, int sumCount, BigInteger... scalars) {
        PointSums sums = new PointSums(scalars.length * PointTable.getDigitCount(1));
        sums.start(sumCount);
        for (int sumIndex = 0; sumIndex < sumCount; sumIndex++) {
            for (BigInteger value : scalars) {
                PublicScalar scalar = new PublicScalar();
                Bytes magnitude = EdwardsPoint.encodeLittleEndian(value.abs().shiftRight(sumCount - 1 - sumIndex));
                scalar.set(magnitude.toByteArray(), 0, magnitude.length());
                table.addMultiple(scalar, value.signum() < 0, sums, sumIndex);
            }
        }
        sums.finish();
        byte[] encoding = new byte[CurvePoint.ENCODING_LENGTH];
        sums.encode(sumCount - 1, encoding);
        return Bytes.wrap(encoding);
    }
}
