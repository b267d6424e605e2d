package org.balvane.auditlog.storage;

import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What a data directory held when it was opened.
 *
 * @param intact false if it was empty or lost synced data, until the next vote state is written
 * @param snapshot the newest snapshot, or null for genesis
 * @param blocks the blocks above the snapshot that are committed or descend from the checkpoint, parents first
 */
public record RecoveredState(
        boolean intact,
        Bytes voteState,
        @Nullable Snapshot snapshot,
        List<Block> blocks,
        @Nullable CertifiedHeader checkpoint) {}
