package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.BlockId;

/** The sender has synced a lock on the block. It also counts for the block's ancestors of the same term. */
public sealed interface CommitVote extends Message permits Commit, EscrowCommit {
    BlockId block();

    @Override
    default Delivery getDelivery() {
        return Delivery.VOTE;
    }
}
