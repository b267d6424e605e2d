package org.balvane.auditlog.transport.datagram;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Estimates the loss that all of a node's paths share. One path carries too few packets to show a new loss rate within a
 * second, and all together show it within a round trip. The median path decides, so faulty peers cannot raise the rate.
 */
public final class UplinkLossEstimator {
    /** The recent rates are too coarse for less, which each path's own estimate covers. */
    private static final double MIN_LOSS_RATE = 0.08;

    /** A higher rate is an outage or an overflow, which parity does not repair. */
    private static final double MAX_LOSS_RATE = 0.35;

    private static final int UPDATE_INTERVAL_MILLIS = 10;

    private final Supplier<Stream<PathMonitor>> paths;
    private final LongSupplier millisClock;
    private long updatedMillis;
    private double lossRate;
    private boolean isSaturated;

    public UplinkLossEstimator(Supplier<Stream<PathMonitor>> paths, LongSupplier millisClock) {
        this.paths = paths;
        this.millisClock = millisClock;
        updatedMillis = millisClock.getAsLong();
    }

    /** Heavy loss on a saturated link is an overflow, to which parity would add. */
    public void setSaturated(boolean newIsSaturated) {
        isSaturated = newIsSaturated;
        paths.get().forEach(path -> path.setSaturated(newIsSaturated));
    }

    /** Returns the loss rate for which batches on {@code path} need parity. */
    public double getLossRate(PathMonitor path) {
        long nowMillis = millisClock.getAsLong();
        if (nowMillis - updatedMillis >= UPDATE_INTERVAL_MILLIS) {
            updatedMillis = nowMillis;
            double[] rates = paths.get()
                    .filter(PathMonitor::isOpen)
                    .mapToDouble(PathMonitor::getRecentLossRate)
                    .sorted()
                    .toArray();
            double median = rates.length == 0 ? 0 : rates[(rates.length - 1) / 2];
            lossRate = median >= MIN_LOSS_RATE && median <= MAX_LOSS_RATE ? median : 0;
        }
        return Math.max(isSaturated ? 0 : lossRate, path.getLossRate());
    }
}
