package org.balvane.auditlog.testkit.simulator;

import org.balvane.auditlog.testkit.WideAreaSites;

/**
 * The behavior of every link that is not cut.
 *
 * @param wideArea whether members lie in five sites with round trips of 20 to 70 ms
 * @param jitterMillis the upper bound of a uniform extra delay, which reorders messages
 * @param lossRate the probability that a message is lost
 * @param retransmits whether a lost message of a reliable {@link Delivery} arrives late; otherwise it never arrives
 * @param duplicationRate the probability that a message arrives twice
 * @param stragglerRate the probability that a message is delayed by up to 3 s
 * @param bytesPerMillisecond each node's upload bandwidth, or 0 for no limit
 */
public record NetworkProfile(
        boolean wideArea,
        int jitterMillis,
        double lossRate,
        boolean retransmits,
        double duplicationRate,
        double stragglerRate,
        int bytesPerMillisecond) {
    public static final NetworkProfile LAN = new NetworkProfile(false, 2, 0, true, 0, 0, 0);

    /** Five sites, 2% loss and 1 Gbit/s. */
    public static final NetworkProfile WAN = new NetworkProfile(true, 3, 0.02, true, 0, 0, 125_000);

    public NetworkProfile withLossRate(double rate) {
        return new NetworkProfile(
                wideArea, jitterMillis, rate, retransmits, duplicationRate, stragglerRate, bytesPerMillisecond);
    }

    public NetworkProfile withBandwidth(int limitBytesPerMillisecond) {
        return new NetworkProfile(
                wideArea,
                jitterMillis,
                lossRate,
                retransmits,
                duplicationRate,
                stragglerRate,
                limitBytesPerMillisecond);
    }

    /** Returns whether this network is good enough for the time limit of P8. */
    public boolean isTimely() {
        return jitterMillis <= 20 && lossRate <= (retransmits ? 0.02 : 0) && stragglerRate == 0;
    }

    int getDelayMillis(int sender, int recipient) {
        return wideArea ? WideAreaSites.getRoundTripMillis(sender, recipient) / 2 : 1;
    }
}
