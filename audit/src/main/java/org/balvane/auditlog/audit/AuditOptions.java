package org.balvane.auditlog.audit;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link Audit} requires beyond one unbroken chain per shard found.
 *
 * @param receiptFiles every receipt of a shard found must be in the log
 * @param wholeCluster whether every shard must be present and contain what the other shards anchored
 * @param until a shard may end before anchors that may have been logged after this time
 * @param allSignatures whether to verify the signatures that a later one in the same hash chain makes redundant
 * @param allowPruned whether a range that a data directory marks as pruned is a warning instead of a finding
 * @param period null for the whole log
 */
public record AuditOptions(
        List<Path> receiptFiles,
        boolean wholeCluster,
        Instant until,
        boolean allSignatures,
        boolean allowPruned,
        @Nullable AuditPeriod period) {
    public AuditOptions(
            List<Path> receiptFiles, boolean wholeCluster, Instant until, boolean allSignatures, boolean allowPruned) {
        this(receiptFiles, wholeCluster, until, allSignatures, allowPruned, null);
    }
}
