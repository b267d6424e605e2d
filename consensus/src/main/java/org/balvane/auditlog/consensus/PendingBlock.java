package org.balvane.auditlog.consensus;

import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** What is known about one block above the checkpoint. It gains a header, a payload, a state and durability, in that order. */
final class PendingBlock {
    final BlockKey key;
    final long firstSeenMillis;

    @Nullable
    BlockHeader header;

    /** Absent while the header is known only from a certified range. */
    @Nullable
    SignedHeader signedHeader;

    /** Null if the parent is the checkpointed block or the header is unknown. */
    @Nullable
    PendingBlock parent;

    /** Present while the current leader's chunks are being collected. */
    @Nullable
    ChunkSet chunks;

    /** Present once the payload matches the header. */
    @Nullable
    Block block;

    /** Present once the block is valid. */
    @Nullable
    LedgerState state;

    /** Whether this block, and so each of its ancestors, is on disk. */
    boolean durable;

    /** Whether a computation on this block is running. */
    boolean busy;

    boolean invalid;
    boolean removed;

    /** Whether it came from the leader and counts against the limit on proposed bytes. */
    boolean proposed;

    /** Whether an honest node is known to have validated it or a descendant. Prepare votes do not show that. */
    boolean endorsed;

    /** Whether its header came in a certified range, which ends at the nearest checkpoint that the sender has. */
    boolean ranged;

    /** The term in which it was last needed for a vote or an election. It may be invalid, and nobody may have it. */
    long requiredTerm = -1;

    boolean committed;
    /** The peers that claim to hold it. An early vote is no such claim. */
    MemberSet holders = MemberSet.EMPTY;
    /** The peers that answered that they cannot serve it. */
    MemberSet lackingPeers = MemberSet.EMPTY;

    /** The peers that were asked for it in {@link #requiredTerm} because their lock covers it. */
    MemberSet askedLockHolders = MemberSet.EMPTY;

    MemberSet commitVoters = MemberSet.EMPTY;

    /** This node's signature, once it has cast a prepare vote of either kind. */
    @Nullable
    Signature prepareSignature;

    @Nullable
    PrepareCertificate prepareCertificate;

    /** This node's signature of the checkpoint, if it has cast a tentative vote. */
    @Nullable
    Signature tentativeSignature;

    @Nullable
    MemberSignatures checkpointSignatures;

    long requiredMillis = Peers.NEVER;
    long preparedMillis = Peers.NEVER;

    /** The peers that have asked this node for chunks of the block. */
    MemberSet chunkRequesters = MemberSet.EMPTY;

    /** At its leader: the chunks as they were sent, and the followers that were sent theirs again. */
    List<Chunk> sentChunks = List.of();

    MemberSet resuppliedFollowers = MemberSet.EMPTY;

    long quorumPreparedMillis = Peers.NEVER;
    long certifiedMillis = Peers.NEVER;

    /** The peer that was last asked for the header or payload, or -1 once it has answered. */
    int source = -1;

    /** When {@link #source} was asked. */
    long requestedMillis = Peers.NEVER;

    long hedgedMillis = Peers.NEVER;

    final SourceRotation rotation = new SourceRotation();
    long retryMillis = Peers.NEVER;
    int attemptCount;

    /** When the whole payload was first requested, until it has arrived, and from which peer. */
    long pulledMillis = Peers.NEVER;

    int firstPulledPeer = -1;

    PendingBlock(BlockKey key, long firstSeenMillis) {
        this.key = key;
        this.firstSeenMillis = firstSeenMillis;
    }

    long getHeight() {
        return key.height();
    }

    /** Requires the header. */
    BlockHeader getHeader() {
        return Objects.requireNonNull(header);
    }

    /** Requires the header. */
    BlockId getId() {
        return new BlockId(getHeader().epoch(), getHeader().term(), key.height(), key.hash());
    }

    int getPayloadLength() {
        return header == null ? 0 : header.payload().length();
    }

    boolean isInTerm(int epoch, long term) {
        return header != null && header.epoch() == epoch && header.term() == term;
    }

    /** Returns whether it is worth pulling from peers during {@code currentTerm}, whatever its own term. */
    boolean isRequired(long currentTerm) {
        return endorsed || requiredTerm == currentTerm;
    }

    /** Returns whether {@code ancestor} is this block or one of its pending ancestors. */
    boolean descendsFrom(BlockKey ancestor) {
        PendingBlock current = this;
        while (current != null && current.getHeight() > ancestor.height()) {
            current = current.parent;
        }
        return current != null && current.key.equals(ancestor);
    }

    void resetFetch() {
        source = -1;
        retryMillis = Peers.NEVER;
        attemptCount = 0;
        rotation.clear();
    }
}
