package org.balvane.auditlog.consensus.progress;

import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.consensus.runtime.PeakAverage;
import org.jspecify.annotations.Nullable;

/** What heartbeats have shown of the path to one process of a peer. */
final class PeerPath {
    /** Clocks drift apart by less than one part in this many, so the least delay is allowed to rise as fast. */
    private static final int CLOCK_DRIFT_DIVISOR = 1000;

    private static final int DETOUR_TOLERANCE_DIVISOR = 8;

    private final PeakAverage roundTripMillis = new PeakAverage();
    private final DelayStepDetector stepDetector = new DelayStepDetector();
    private @Nullable Heartbeat newest;
    private Heartbeat.@Nullable Echo ownEcho;
    private Heartbeat.@Nullable Echo newestEcho;
    private Heartbeat.@Nullable Echo previousEcho;
    private Heartbeat.@Nullable Echo sampledEcho;
    private long newestRoundTripMillis;
    private long sampleStartMillis;
    private int receivedBytes;
    private double lastLossRate;
    private long lastPacketCount;
    private PacketCounts newestCounts = PacketCounts.NONE;
    private PacketCounts sampledCounts = PacketCounts.NONE;

    /** The least one-way delay, plus the unknown difference between the two clocks. */
    private double leastDelayMillis = Double.POSITIVE_INFINITY;

    private double leastRoundTripMillis = Double.POSITIVE_INFINITY;

    /** The part of the one-way delay above {@link #leastDelayMillis} that a longer route has added. */
    private double routeDelayMillis;

    /** Until then, packets on a route that has become shorter overtake earlier ones, which the peer reports as lost. */
    private long reorderedUntilMillis = Context.NEVER;

    void countBytes(int byteCount) {
        receivedBytes = (receivedBytes + byteCount) & Integer.MAX_VALUE;
    }

    /** {@code jitterMillis} is the variation of the delay that needs no queue in the network. */
    void recordHeartbeat(
            Heartbeat heartbeat, PacketCounts counts, long ownBootId, long nowMillis, double jitterMillis) {
        if (newest != null && heartbeat.sentMillis() <= newest.sentMillis()) {
            return;
        }
        newest = heartbeat;
        ownEcho = new Heartbeat.Echo(heartbeat.bootId(), heartbeat.sentMillis(), nowMillis, receivedBytes);

        Heartbeat.Echo echo = heartbeat.echo();
        if (echo == null || echo.bootId() != ownBootId || echo.sentMillis() > nowMillis) {
            return;
        }
        long elapsedMillis = nowMillis - echo.sentMillis();
        long sampleMillis = Math.clamp(
                elapsedMillis - (heartbeat.sentMillis() - echo.receivedMillis()),
                0,
                Math.min(elapsedMillis, 2 * ProgressTracker.MAX_LAG_MILLIS));
        roundTripMillis.add(sampleMillis);
        newestRoundTripMillis = sampleMillis;
        if (newestEcho == null || echo.sentMillis() > newestEcho.sentMillis()) {
            double driftMillis = newestEcho == null
                    ? 0
                    : (double) (echo.sentMillis() - newestEcho.sentMillis()) / CLOCK_DRIFT_DIVISOR;
            leastDelayMillis = Math.min(leastDelayMillis + driftMillis, (double) getDelayMillis(echo));
            // A round trip is free of drift, and rises to follow a new route. A gap without samples shows none.
            double riseMillis = Math.min(driftMillis, (double) Context.TICK_MILLIS / CLOCK_DRIFT_DIVISOR);
            leastRoundTripMillis = Math.min(leastRoundTripMillis + riseMillis, (double) sampleMillis);
            updateRouteDelay(echo, jitterMillis);
            detectEndOfDetour(echo);
            previousEcho = newestEcho;
            newestEcho = echo;
            newestCounts = counts;
            if (sampledEcho == null && echo.sentMillis() >= sampleStartMillis) {
                sampledEcho = echo;
                sampledCounts = counts;
            }
            if (echo.sentMillis() < reorderedUntilMillis) {
                sampledCounts = counts;
            }
        }
    }

    @Nullable
    Heartbeat findNewest() {
        return newest;
    }

    /** Returns the echo for the next heartbeat to the peer. */
    Heartbeat.@Nullable Echo findOwnEcho() {
        return ownEcho;
    }

    long getRoundTripMillis() {
        return roundTripMillis.get();
    }

    long getNewestRoundTripMillis() {
        return newestRoundTripMillis;
    }

    long getLeastRoundTripMillis() {
        return (long) leastRoundTripMillis;
    }

    /** Returns the one-way delay that a longer route has added. */
    long getRouteDelayMillis() {
        return (long) Math.max(0, routeDelayMillis);
    }

    /** Returns the wait in queues on the way to the peer. The lesser of two samples leaves out the burst of one block. */
    long getQueueMillis() {
        return newestEcho == null || previousEcho == null
                ? 0
                : (long) Math.max(0, Math.min(getExcessMillis(newestEcho), getExcessMillis(previousEcho)));
    }

    /** Returns the wait of the peer's newest heartbeat in queues on the way to this node. */
    long getInboundQueueMillis() {
        return newestEcho == null
                ? 0
                : (long) ((double) (newestRoundTripMillis - getDelayMillis(newestEcho))
                        - (leastRoundTripMillis - leastDelayMillis));
    }

    /** Returns when this node sent the last message that the sample covers. */
    long getMeasuredMillis() {
        return newestEcho == null || sampledEcho == null || newestEcho.equals(sampledEcho)
                ? Context.NEVER
                : newestEcho.sentMillis();
    }

    /** Returns the datagrams of the sample. */
    long getPacketCount() {
        return Math.max(0, newestCounts.reportedCount() - sampledCounts.reportedCount());
    }

    double getLossRate() {
        return getPacketCount() == 0
                ? 0
                : Math.clamp(
                        (double) (newestCounts.lostCount() - sampledCounts.lostCount()) / (double) getPacketCount(),
                        0,
                        1);
    }

    /** Returns the bytes per millisecond that the peer has received since {@link #startSample}. */
    double getDeliveryRate() {
        return getDeliveryRateSince(sampledEcho);
    }

    /** Like {@link #getDeliveryRate}, between the two heartbeats that measure the queue. If both waited, the link was busy. */
    double getRecentDeliveryRate() {
        return getDeliveryRateSince(previousEcho);
    }

    private double getDeliveryRateSince(Heartbeat.@Nullable Echo start) {
        return newestEcho == null || start == null
                ? 0
                : (double) ((newestEcho.receivedBytes() - start.receivedBytes()) & Integer.MAX_VALUE)
                        / (double) Math.max(Context.TICK_MILLIS, newestEcho.receivedMillis() - start.receivedMillis());
    }

    /** Begins the next sample where this one ends, but leaves out what was sent before {@code startMillis}. */
    void startSample(long startMillis) {
        lastLossRate = getLossRate();
        lastPacketCount = getPacketCount();
        sampleStartMillis = startMillis;
        sampledCounts = newestCounts;
        sampledEcho = newestEcho != null && newestEcho.sentMillis() >= startMillis ? newestEcho : null;
    }

    void discardSample() {
        sampledEcho = null;
        newestEcho = null;
        previousEcho = null;
    }

    /** Returns the present delay, and the loss of the last complete sample. */
    PathSample getLastSample() {
        return new PathSample(getQueueMillis(), lastLossRate, lastPacketCount, getDeliveryRate(), getRoundTripMillis());
    }

    /** Any shorter delay lowers the estimate at once. */
    private void updateRouteDelay(Heartbeat.Echo echo, double jitterMillis) {
        routeDelayMillis += stepDetector.addSample(getExcessMillis(echo), jitterMillis);
        double decreaseMillis = Math.max(0, -getExcessMillis(echo));
        if (decreaseMillis > 2 * Context.TICK_MILLIS) {
            reorderedUntilMillis = echo.sentMillis() + (long) decreaseMillis;
        }
        routeDelayMillis = Math.min(routeDelayMillis, (double) getDelayMillis(echo) - leastDelayMillis);
    }

    /**
     * A level delay that vanishes between two samples was a longer route, even if too short for the {@link DelayStepDetector}.
     * A queue would have varied, and then drained gradually.
     */
    private void detectEndOfDetour(Heartbeat.Echo echo) {
        if (newestEcho == null || previousEcho == null) {
            return;
        }
        double detourMillis = getExcessMillis(newestEcho);
        double toleranceMillis = detourMillis / DETOUR_TOLERANCE_DIVISOR;
        if (detourMillis > Context.TICK_MILLIS
                && Math.abs(getExcessMillis(previousEcho) - detourMillis) <= toleranceMillis
                && getExcessMillis(echo) <= toleranceMillis) {
            reorderedUntilMillis = Math.max(reorderedUntilMillis, echo.sentMillis() + (long) detourMillis);
        }
    }

    private double getExcessMillis(Heartbeat.Echo echo) {
        return (double) getDelayMillis(echo) - leastDelayMillis - routeDelayMillis;
    }

    private static long getDelayMillis(Heartbeat.Echo echo) {
        return echo.receivedMillis() - echo.sentMillis();
    }
}
