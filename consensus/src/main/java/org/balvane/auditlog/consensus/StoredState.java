package org.balvane.auditlog.consensus;

import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ReplicaStore} holds at start-up.
 *
 * @param intact false if the disk was empty or lost synced vote state or blocks; it stays false across restarts until
 *     the next {@link ReplicaStore#writeVoteState}
 * @param voteState empty if none was written
 * @param snapshot a recent snapshot, or null to start from genesis
 * @param blocks every stored block above the snapshot that is not known to be abandoned, parents first
 * @param checkpoint the newest stored checkpoint, or null
 * @param retainedHeaders the last value passed to {@link ReplicaStore#writeRetainedHeaders}
 */
public record StoredState(
        boolean intact,
        Bytes voteState,
        @Nullable Snapshot snapshot,
        List<Block> blocks,
        @Nullable CertifiedHeader checkpoint,
        RetainedHeaders retainedHeaders) {}
