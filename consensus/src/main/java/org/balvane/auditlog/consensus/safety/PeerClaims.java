package org.balvane.auditlog.consensus.safety;

import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.MemberSet;
import org.jspecify.annotations.Nullable;

/** The record of what peers claim about themselves. A wrong answer from it can cost time, but never safety. */
public interface PeerClaims {
    /** {@code holdsBlock} is false for an early vote. */
    void recordPrepare(int voter, Prepare vote, boolean holdsBlock);

    void recordCommit(int voter, BlockId block);

    void recordCheckpointVote(int voter, Checkpoint checkpoint);

    /** Returns the peers that claim to hold {@code block} or a later one. */
    MemberSet selectHolders(BlockId block);

    @Nullable
    Long findBootId(int member);

    /** Charges a reply of {@code byteCount} bytes to the budget of {@code member}. Returns false if that is used up. */
    boolean tryServe(int member, long byteCount);
}
