package org.balvane.auditlog.transport.api;

/** Why a node refused a request. The ordinal is the wire value, so constants may only be appended. */
public enum RefusalReason {
    /** A queue of the node is full. */
    OVERLOADED,
    /** The node cannot reach a quorum, or cannot confirm that its log is current. */
    UNAVAILABLE,
    /** The node has not caught up since it started. */
    RECOVERING,
    /** The node's log does not cover the reader's receipt or the requested index. */
    BEHIND,
    /** The node lacks that part of the log: it is not backfilled yet, or is damaged or expired. */
    HISTORY_MISSING,
    /** The node does not lead the shard. */
    NOT_LEADER,
    /** The request is malformed, exceeds a limit or has an invalid signature. */
    INVALID,
    /** The caller's identity or certificate does not permit the request. */
    FORBIDDEN,
    /** An operator moved that part of the log to an archive, so this node will not serve it again. */
    PRUNED,
    /** The node's release does not know the request. */
    UNSUPPORTED;

    /** Returns whether the same request may succeed later or on another honest node. */
    public boolean isRetryable() {
        return this != INVALID && this != FORBIDDEN;
    }
}
