package org.balvane.auditlog.gateway.store;

/** Whose entries a spool recognizes as retried, beside those of its own store. See {@link ForeignEntries}. */
public enum RetryScope {
    OWN_STORE,
    /** Whenever the log does not continue the store's last entry, it reads the recent ones of the member's gateways. */
    PREDECESSOR,
    /** Another gateway appends as the same producer, one at a time. */
    FAILOVER_PEER
}
