package org.balvane.auditlog.format.curve;

import static org.balvane.auditlog.format.curve.CurvePoint.ENCODING_LENGTH;
import static org.balvane.auditlog.format.curve.FieldKernel.LANE_COUNT;

import java.security.DigestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.SignatureCheck;

/**
 * Verifies one signature in each vector lane, by the rule of AWS-LC: S is below the group order, and R is the canonical
 * encoding of [S]B - [k]A. Each signature has its own equation, so no verdict depends on the others in the batch. Not
 * thread-safe.
 */
final class LaneVerifier {
    /** A table of 1.2 MiB, which all keys share. */
    private static final int BASE_DIGIT_BITS = 10;

    static final int ADDEND_COUNT =
            PointTable.getDigitCount(PrecomputedKey.DIGIT_BITS) + PointTable.getDigitCount(BASE_DIGIT_BITS);

    /** Initialized by the first check that has a table. */
    private static final class Base {
        static final PointTable TABLE = new PointTable(CurvePoint.BASE, BASE_DIGIT_BITS);
    }

    private static final ThreadLocal<LaneVerifier> INSTANCES = ThreadLocal.withInitial(LaneVerifier::new);

    private final MessageDigest digest = Hash.createDigest("SHA-512");
    private final PointSums sums = new PointSums(ADDEND_COUNT);
    private final PublicScalar scalar = new PublicScalar();
    private final byte[] buffer = new byte[2 * ENCODING_LENGTH];
    private final PointTable[] tables = new PointTable[LANE_COUNT];
    private final SignatureCheck[] checks = new SignatureCheck[LANE_COUNT];
    private final int[] checkIndexes = new int[LANE_COUNT];
    private int queuedCount;

    private LaneVerifier() {}

    /** Returns the current thread's verifier, with nothing queued. */
    static LaneVerifier startBatch() {
        LaneVerifier verifier = INSTANCES.get();
        verifier.queuedCount = 0;
        return verifier;
    }

    /** Queues {@code check}. If it fails, bit {@code checkIndex} of {@code invalid} is set by the next {@link #flush} at the latest. */
    void add(PrecomputedKey key, SignatureCheck check, int checkIndex, BitSet invalid) {
        Bytes signature = check.signature().bytes();
        PointTable table = key.table();
        if (table == null || !PublicScalar.isCanonical(signature.array(), signature.offset() + ENCODING_LENGTH)) {
            invalid.set(checkIndex);
            return;
        }
        tables[queuedCount] = table;
        checks[queuedCount] = check;
        checkIndexes[queuedCount++] = checkIndex;
        if (queuedCount == LANE_COUNT) {
            flush(invalid);
        }
    }

    /** Completes the queued checks. */
    void flush(BitSet invalid) {
        if (queuedCount == 0) {
            return;
        }
        sums.start(queuedCount);
        for (int sum = 0; sum < queuedCount; sum++) {
            Bytes signature = checks[sum].signature().bytes();
            scalar.set(signature.array(), signature.offset() + ENCODING_LENGTH, ENCODING_LENGTH);
            Base.TABLE.addMultiple(scalar, false, sums, sum);
            computeChallenge(checks[sum]);
            // The challenge is negated as an integer, not modulo the group order: the key may have a small-order
            // component.
            tables[sum].addMultiple(scalar, true, sums, sum);
        }
        sums.finish();
        for (int sum = 0; sum < queuedCount; sum++) {
            Bytes signature = checks[sum].signature().bytes();
            sums.encode(sum, buffer);
            int offset = signature.offset();
            if (!Arrays.equals(buffer, 0, ENCODING_LENGTH, signature.array(), offset, offset + ENCODING_LENGTH)) {
                invalid.set(checkIndexes[sum]);
            }
        }
        // A signature can be a slice of a block's payload.
        Arrays.fill(checks, null);
        queuedCount = 0;
    }

    private void computeChallenge(SignatureCheck check) {
        Bytes signature = check.signature().bytes();
        Bytes key = check.key().bytes();
        Bytes message = check.message();
        digest.update(signature.array(), signature.offset(), ENCODING_LENGTH);
        digest.update(key.array(), key.offset(), key.length());
        digest.update(message.array(), message.offset(), message.length());
        try {
            digest.digest(buffer, 0, buffer.length);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-512 digest does not fit " + buffer.length + " bytes", e);
        }
        scalar.set(buffer, 0, buffer.length);
        scalar.reduce();
    }
}
