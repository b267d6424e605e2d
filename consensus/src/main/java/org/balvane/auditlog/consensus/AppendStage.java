package org.balvane.auditlog.consensus;

/** A part of the time that an append spends in the shard, by one node's clock. */
public enum AppendStage {
    /** From a bundle's submission at this node until the node hears of its block: the way to the leader, the wait there, and one hop. */
    INCLUSION,
    /** From hearing of a block until a quorum has prepared it. */
    PREPARE,
    /** From then until its checkpoint is certified. That includes the payload's arrival, its sync and the commit votes. */
    CERTIFY,
    /** From then until the block is in this node's log. It is long only if this node is slower than the quorum. */
    APPLY,
    /** From a bundle's submission at this node until its block is in this node's log. */
    TOTAL
}
