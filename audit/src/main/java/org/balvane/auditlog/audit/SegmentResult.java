package org.balvane.auditlog.audit;

import java.util.List;
import java.util.Set;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.ledger.LedgerState;

/** The outcome of verifying one segment by itself. */
sealed interface SegmentResult {
    /** A segment that was deleted after it was listed: by a prune, an expiry or a repair, or because it was open and held no block. */
    record Vanished() implements SegmentResult {}

    record Invalid(Finding finding) implements SegmentResult {}

    /**
     * A segment whose blocks lead from one certified state to another.
     *
     * @param start the header before the first block
     * @param checkpointDigests one {@link CheckpointTable#computeDigest} per height, from {@code start} to {@code end}
     * @param uncommitted the checkpoints that would certify the intact blocks after {@code end}
     * @param uncommittedHeaders the unverified headers of the stored blocks that the segment does not commit
     * @param windowTimes the distinct log times of the blocks
     */
    record Valid(
            BlockHeader start,
            LedgerState end,
            List<Hash> checkpointDigests,
            Set<Checkpoint> uncommitted,
            List<SignedHeader> uncommittedHeaders,
            List<AnchorRow> anchors,
            Set<Long> windowTimes,
            ShardHistory history)
            implements SegmentResult {}
}
