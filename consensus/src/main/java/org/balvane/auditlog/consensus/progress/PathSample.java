package org.balvane.auditlog.consensus.progress;

/**
 * What the paths from this node to the quorum did to its recent messages.
 *
 * @param queueMillis the delay above the least one: the wait in the network's queues and for the peer's event loop
 * @param lossRate the share of {@code packetCount} datagrams that did not arrive
 * @param deliveryRate the bytes per millisecond that arrived, at all peers together
 */
public record PathSample(
        long queueMillis, double lossRate, long packetCount, double deliveryRate, long roundTripMillis) {
    /** More than the jitter of a path and a host that have capacity to spare. */
    public static final int MAX_JITTER_MILLIS = 25;
}
