package org.balvane.auditlog.consensus.safety;

import java.util.Objects;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LedgerState;
import org.jspecify.annotations.Nullable;

/** What is known about one block above the checkpoint. It gains a header, a payload, a state and durability, in that order. */
public final class PendingBlock {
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

    /** Present once the payload matches the header. */
    @Nullable
    Block block;

    /** The heap that {@link #block} occupies. */
    long parsedBytes;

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

    MemberSet commitVoters = MemberSet.EMPTY;

    /** This node's signature, once it has cast a prepare vote of either kind. */
    @Nullable
    Signature prepareSignature;

    /** This node's signature on the checkpoint. It leaves the node only encrypted until the block is committed. */
    private @Nullable Signature ownCheckpointSignature;

    @Nullable
    PrepareCertificate prepareCertificate;

    @Nullable
    MemberSignatures checkpointSignatures;

    long requiredMillis = Context.NEVER;
    long preparedMillis = Context.NEVER;

    long quorumPreparedMillis = Context.NEVER;
    long certifiedMillis = Context.NEVER;

    PendingBlock(BlockKey key, long firstSeenMillis) {
        this.key = key;
        this.firstSeenMillis = firstSeenMillis;
    }

    public BlockKey getKey() {
        return key;
    }

    public long getFirstSeenMillis() {
        return firstSeenMillis;
    }

    public @Nullable BlockHeader findHeader() {
        return header;
    }

    public @Nullable SignedHeader findSignedHeader() {
        return signedHeader;
    }

    public @Nullable PendingBlock findParent() {
        return parent;
    }

    public @Nullable Block findBlock() {
        return block;
    }

    public @Nullable LedgerState findState() {
        return state;
    }

    public @Nullable MemberSignatures findCheckpointSignatures() {
        return checkpointSignatures;
    }

    public MemberSet getHolders() {
        return holders;
    }

    public boolean isDurable() {
        return durable;
    }

    public boolean isBusy() {
        return busy;
    }

    public boolean isInvalid() {
        return invalid;
    }

    public boolean isRemoved() {
        return removed;
    }

    public boolean isProposed() {
        return proposed;
    }

    public boolean isEndorsed() {
        return endorsed;
    }

    public boolean isRanged() {
        return ranged;
    }

    public boolean isCommitted() {
        return committed;
    }

    public long getRequiredMillis() {
        return requiredMillis;
    }

    public long getPreparedMillis() {
        return preparedMillis;
    }

    public long getQuorumPreparedMillis() {
        return quorumPreparedMillis;
    }

    public long getCertifiedMillis() {
        return certifiedMillis;
    }

    public long getHeight() {
        return key.height();
    }

    /** Requires the header. */
    public BlockHeader getHeader() {
        return Objects.requireNonNull(header);
    }

    /** Requires the header. */
    public BlockId getId() {
        return new BlockId(getHeader().epoch(), getHeader().term(), key.height(), key.hash());
    }

    public int getPayloadLength() {
        return header == null ? 0 : header.payload().length();
    }

    /** Returns the heap that the payload occupies, which is its encoded length until it is parsed. */
    public long getRetainedBytes() {
        return Math.max(parsedBytes, getPayloadLength());
    }

    public boolean isInTerm(int epoch, long term) {
        return header != null && header.epoch() == epoch && header.term() == term;
    }

    /** Returns whether it is worth pulling from peers during {@code currentTerm}, whatever its own term. */
    public boolean isRequired(long currentTerm) {
        return endorsed || requiredTerm == currentTerm;
    }

    /** Requires the header. */
    Signature signCheckpoint(Signer signer) {
        if (ownCheckpointSignature == null) {
            ownCheckpointSignature = signer.sign(getHeader().toCheckpoint().getSignedMessage());
        }
        return ownCheckpointSignature;
    }

    /** Returns whether {@code ancestor} is this block or one of its pending ancestors. */
    boolean descendsFrom(BlockKey ancestor) {
        PendingBlock current = this;
        while (current != null && current.getHeight() > ancestor.height()) {
            current = current.parent;
        }
        return current != null && current.key.equals(ancestor);
    }
}
