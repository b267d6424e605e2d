package org.balvane.auditlog.consensus;

/** How entries reach the nodes of a shard. All nodes of the shard must use the same one. */
public enum DataPath {
    /** Home nodes send bundles to the leader, which erasure-codes each block over its followers. */
    LEADER_CODED,
    /** Every node broadcasts its own bundles, and the leader orders their digests (journal/data-path.md). */
    LANES
}
