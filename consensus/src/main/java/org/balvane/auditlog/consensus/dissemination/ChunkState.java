package org.balvane.auditlog.consensus.dissemination;

import java.util.List;
import org.balvane.auditlog.consensus.congestion.Uplink;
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

    /** Whether {@link #sentChunks} went over TCP, where a repeated chunk would only queue behind the first. */
    boolean isStreamed;

    /** When a new chunk last arrived. */
    long activeMillis;

    /** When this node last asked for chunks. */
    long requestMillis = Context.NEVER;

    /** The rounds of requests since a new chunk last arrived. */
    int failedRoundCount;

    /** The holders that were asked for data chunks. */
    MemberSet askedHolders = MemberSet.EMPTY;

    /** The peers whose chunks arrived before the block was overdue. */
    MemberSet relays = MemberSet.EMPTY;

    boolean isShortageReported;

    /** At the leader, the absent relays whose chunks were sent to substitutes. */
    MemberSet replacedRelays = MemberSet.EMPTY;

    /** The followers that relay a second chunk. A follower knows this only of itself. */
    MemberSet substitutes = MemberSet.EMPTY;

    /** The peers that were answered since {@link #answeredMillis}. */
    MemberSet answeredPeers = MemberSet.EMPTY;

    long answeredMillis = Context.NEVER;

    void recordSent(List<Chunk> chunks, Uplink uplink) {
        sentChunks = chunks;
        isStreamed = chunks.getFirst().getDataLength() > uplink.getMaxBurstBytes();
    }

    public boolean isCollecting() {
        return chunks != null;
    }
}
