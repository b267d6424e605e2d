package org.balvane.auditlog.consensus.message;

/** The order in which a congested node sends, first to last. */
public enum Priority {
    /** Small messages that keep the shard together. They never wait. */
    CONTROL,
    /** Bundles on their way to the leader, which no other node could send instead. */
    FORWARD,
    /** The payloads of new blocks. */
    LIVE,
    /** Replacements for what was lost. */
    REPAIR,
    /** History for a node that is behind. */
    CATCH_UP
}
