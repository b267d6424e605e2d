package org.balvane.auditlog.consensus;

/** A home node's answer to a submitted bundle. Both refusals are retryable. */
public enum Admission {
    ACCEPTED,
    /** The member's share of the queue is full. */
    OVERLOADED,
    /** The node is recovering, lags behind its shard or hears less than a quorum. */
    UNAVAILABLE
}
