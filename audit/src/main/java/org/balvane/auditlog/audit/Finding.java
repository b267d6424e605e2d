package org.balvane.auditlog.audit;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One reason why a log does not verify.
 *
 * @param shard null if the file is too damaged to tell
 * @param height the first block that is not proved
 * @param index the first entry that is not proved
 * @param doubleSigners for a conflict, the members whose own signatures on two conflicting headers prove that they lied
 * @param commonSigners for a conflict, the members that signed both checkpoints. Enough liars can make an honest member do that
 */
public record Finding(
        Kind kind,
        @Nullable Integer shard,
        long height,
        long index,
        String message,
        List<String> doubleSigners,
        List<String> commonSigners) {
    static final Comparator<Finding> ORDER = Comparator.comparing(
                    Finding::shard, Comparator.nullsLast(Comparator.<Integer>naturalOrder()))
            .thenComparingLong(Finding::index)
            .thenComparingLong(Finding::height);

    public enum Kind {
        /** A checksum, hash, signature or ledger rule fails inside one segment. */
        INVALID_SEGMENT,
        MISSING_SEGMENT,
        /** The first segments are missing, and a data directory marks them as pruned. */
        PRUNED,
        /** Only the signed headers of a coded range verify, because too few members' fragments were given. */
        CODED,
        /** A receipt or an anchor certifies entries after the last one found. */
        CUT_TAIL,
        /** An expiry record does not verify, or contradicts the log; the finding has no position. */
        INVALID_EXPIRY,
        /** A member's expiry record covers entries that the retention policy keeps. */
        FORBIDDEN_DELETION,
        /** The current policy keeps the entries of a member's expiry record, and nothing shows that the record preceded it. */
        UNCONFIRMED_EXPIRY,
        /** Blocks lie beyond the point of a disaster recovery, and no later block confirms them. Their signers may all be honest. */
        BEYOND_RECOVERY_POINT,
        MISSING_SHARD,
        /** Two certified checkpoints cannot lie on one chain. */
        CONFLICTING_CHECKPOINTS,
        /** Two different configurations of one epoch each have a quorum. */
        CONFLICTING_CONFIGURATIONS,
        /** A receipt does not verify by itself; the finding has no position. */
        INVALID_RECEIPT,
        /** A receipt names an epoch that no segment reaches, so the log is cut or the receipt is forged. It has no position. */
        UNKNOWN_EPOCH
    }

    Finding(Kind kind, @Nullable Integer shard, long height, long index, String message) {
        this(kind, shard, height, index, message, List.of(), List.of());
    }

    @Override
    public String toString() {
        if (kind == Kind.INVALID_EXPIRY) {
            return message;
        }
        if (kind == Kind.INVALID_RECEIPT) {
            return "invalid receipt: " + message;
        }
        if (kind == Kind.UNKNOWN_EPOCH) {
            return "the log ends before the epoch of a receipt, so its tail is cut or the receipt is forged: "
                    + message;
        }
        return (shard == null ? "" : "shard " + shard + ", ") + "index " + index + ", height " + height + ": "
                + kind.name().toLowerCase(Locale.ROOT).replace('_', ' ') + ": " + message
                + (doubleSigners.isEmpty() ? "" : "; signed conflicting headers: " + String.join(", ", doubleSigners))
                + (commonSigners.isEmpty()
                        ? ""
                        : "; signed both checkpoints, which alone proves no lie: " + String.join(", ", commonSigners));
    }
}
