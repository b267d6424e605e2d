package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The chunks of one block that this node has sent or received. */
public final class ChunkState {
    /** Present while the current leader's chunks are being collected. */
    @Nullable
    ChunkSet chunks;

    /** At the leader all chunks, by index; at a follower the one that it relayed. */
    List<Chunk> sentChunks = List.of();

    /** When a new chunk last arrived, or this node last asked for some. */
    long activeMillis;

    /** The rounds of requests since a new chunk last arrived. */
    int failedRoundCount;

    /** The holders that were asked for data chunks. */
    MemberSet askedHolders = MemberSet.EMPTY;

    /** The peers that have asked this node for chunks of the block. */
    MemberSet requesters = MemberSet.EMPTY;

    /** The peers that were answered since {@link #answeredMillis}. */
    MemberSet answeredPeers = MemberSet.EMPTY;

    long answeredMillis = Context.NEVER;

    /** Restarts the timeout of the repair, because the payload is arriving in another way. */
    public void postponeRepair(long nowMillis) {
        activeMillis = nowMillis;
    }

    public boolean isCollecting() {
        return chunks != null;
    }
}
