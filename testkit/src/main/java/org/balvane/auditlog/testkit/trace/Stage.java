package org.balvane.auditlog.testkit.trace;

/** The steps of a block at one node, in their usual order. */
enum Stage {
    /** The leader has sent the first part of the block. */
    PROPOSED,
    HEADER_RECEIVED,
    PREPARE_QUORUM,
    /** The node has received the whole block, or as many chunks as decode it. */
    PAYLOAD_RECEIVED,
    /** The node has validated the block, and synced it and its lock. */
    COMMIT_SENT,
    COMMIT_QUORUM,
    CHECKPOINTED
}
