package org.balvane.auditlog.consensus.message;

/** What a message needs from the transport. */
public enum Delivery {
    CONTROL,
    BULK,
    VOTE,
    CHUNK,
    FORWARD
}
