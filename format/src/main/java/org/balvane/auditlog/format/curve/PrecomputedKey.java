package org.balvane.auditlog.format.curve;

import org.balvane.auditlog.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The multiples of an Ed25519 public key.
 *
 * @param table null if the key is not on the curve
 */
record PrecomputedKey(@Nullable PointTable table) {
    /** A table of 133 KiB. */
    static final int DIGIT_BITS = 6;

    static PrecomputedKey create(PublicKey key) {
        CurvePoint point = CurvePoint.decode(key);
        return new PrecomputedKey(point == null ? null : new PointTable(point, DIGIT_BITS));
    }
}
