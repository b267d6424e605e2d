package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The chunks of one block that this node has sent or received. */
public final class ChunkState {
    /** Present while the current leader's chunks are being collected. */
    public @Nullable ChunkSet chunks;

    /** The peers that have asked this node for chunks of the block. */
    public MemberSet chunkRequesters = MemberSet.EMPTY;

    /** At its leader: the chunks as they were sent, and the followers that were sent theirs again. */
    public List<Chunk> sentChunks = List.of();

    public MemberSet resuppliedFollowers = MemberSet.EMPTY;
}
