package org.balvane.auditlog.audit;

import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Hash;

/**
 * A sealed segment that verifies by itself.
 *
 * @param checkpointDigests identify the checkpoint at each height, from the one before the first block to {@code end}
 */
public record VerifiedSegment(BlockHeader end, ConfigurationChain configurations, List<Hash> checkpointDigests) {
    public static Hash computeDigest(BlockHeader header) {
        return CheckpointTable.computeDigest(header.toCheckpoint());
    }
}
