package org.balvane.auditlog.testkit.faults.network;

import org.balvane.auditlog.testkit.WideAreaSites;

/** The conditions of the links between members, before any fault. */
public enum LinkProfile {
    /** No delay, no loss and 100 Gbit/s. */
    LAN(0, 100_000, 0),
    /** Five sites with round trips of 20 to 70 ms, 2% loss in each direction and 1 Gbit/s per node. */
    WAN(0.02, 1_000, 800_000);

    final double lossRate;
    final long megabitsPerNode;

    /** The switch's time resolution, a small part of the shortest delay. */
    final long passNanos;

    LinkProfile(double lossRate, long megabitsPerNode, long passNanos) {
        this.passNanos = passNanos;
        this.lossRate = lossRate;
        this.megabitsPerNode = megabitsPerNode;
    }

    long getDelayNanos(int source, int destination) {
        return this == WAN ? WideAreaSites.getRoundTripMillis(source, destination) * 500_000L : 0;
    }
}
