package org.balvane.auditlog.consensus.message;

/** What a message needs from the transport. The protocol recovers from the loss of any message. */
public enum Delivery {
    /** Small; reliable and ordered, on a connection that bulk data cannot delay. */
    CONTROL,
    /** Large; reliable. */
    BULK,
    /** Tiny and latency-critical; a later vote usually replaces a lost one. */
    VOTE,
    /** Latency-critical; the erasure code absorbs a few percent of loss. */
    CHUNK,
    /** Latency-critical; a block needs one from every peer, and a quorum hides the few nodes that lose one. */
    LANE,
    /** Latency-critical; a loss costs a round trip. */
    FORWARD
}
