package org.balvane.auditlog.transport.datagram;

import org.balvane.auditlog.transport.Endpoint;

/**
 * One peer's share of a node's datagram capacity.
 *
 * @param windowBytes the unacknowledged bytes beyond which messages fall back to TCP; it also bounds a burst
 * @param reliableWindowBytes the same for reliable messages, which go to one peer at a time
 * @param tickMessageCount the messages accepted from the peer per tick
 * @param tickBytes the bytes accepted from the peer per tick
 */
public record PeerLimits(long windowBytes, long reliableWindowBytes, int tickMessageCount, long tickBytes) {
    public static PeerLimits compute(int peerCount, int messagesPerSecond) {
        long windowBytes = Math.clamp((24L << 20) / peerCount, 384 << 10, 1 << 20);
        return new PeerLimits(
                windowBytes,
                windowBytes + (1 << 20),
                messagesPerSecond * Endpoint.TICK_MILLIS / 1000,
                (384L << 20) / peerCount);
    }
}
