package org.balvane.auditlog.transport.mesh;

/**
 * What a node has measured of its paths, for the {@link TrafficPolicy}.
 *
 * @param isLosingVotes gives votes parity, however many peers vote
 * @param isSaturated gives chunks little parity and forwards none, because bandwidth then matters more than a rare repair
 * @param maxBurstBytes a longer message uses TCP, which paces its packets: its datagrams would all leave at once
 */
public record SendConditions(boolean isLosingVotes, boolean isSaturated, long maxBurstBytes) {
    public static final SendConditions NORMAL = new SendConditions(false, false, Long.MAX_VALUE);
}
