package org.balvane.auditlog.testkit.simulator.resources;

import org.balvane.auditlog.testkit.WideAreaSites;

/**
 * The initial links and processors of all members.
 *
 * @param linkMegabits each member's link rate in each direction, in Mbit/s
 * @param queueMillis the depth of each link's queue, as the time that a full queue takes to drain
 * @param roundTripMillis the round trip between the two farthest of the five sites; the others are in proportion
 * @param lossRate the probability that a packet is lost between two links
 * @param processorSpeed 1 is the machine that {@link ProcessorCosts} describes
 */
public record ResourceProfile(
        double linkMegabits, int queueMillis, int roundTripMillis, double lossRate, double processorSpeed) {
    /** Returns a one-way delay. The two directions differ by 1 ms if the round trip is odd. */
    int getDelayMillis(int sender, int recipient) {
        int scaledMillis = Math.ceilDiv(
                roundTripMillis * WideAreaSites.getRoundTripMillis(sender, recipient),
                WideAreaSites.getRoundTripMillis(0, 4));
        return (scaledMillis + (sender < recipient ? 1 : 0)) / 2;
    }
}
