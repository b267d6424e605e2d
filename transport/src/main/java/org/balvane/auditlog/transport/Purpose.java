package org.balvane.auditlog.transport;

/** What a connection is for. The ordinal is part of the hello message. */
public enum Purpose {
    /** From a client, operator or auditor to a node. */
    CLIENT,
    /** Between two nodes of a shard, for small messages. */
    CONTROL,
    /** Between two nodes of a shard, for large messages. */
    BULK,
    /** Between one member's nodes in two shards. */
    SIBLING,
    /** From a node to an outdated one of its shard, which need not know the dialer. It carries only signed configurations. */
    CONFIGURATIONS
}
