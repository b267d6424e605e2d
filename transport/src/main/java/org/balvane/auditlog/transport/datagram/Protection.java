package org.balvane.auditlog.transport.datagram;

/** How rarely a message may be lost, weakest first. A batch gets the strongest protection among its messages. */
public enum Protection {
    /** No parity. */
    NONE(1),
    /** At 2% packet loss, no parity for up to 2 data fragments, and one parity fragment for up to 18. */
    SPARSE(0.055),
    /** At 2% packet loss, one parity fragment for up to 12 data fragments. */
    LIGHT(0.03),
    STRONG(1e-4),
    /** Also returned to the caller for retransmission unless it is acknowledged. */
    RELIABLE(1e-5);

    /** Above this packet loss rate, every batch above {@link #SPARSE} has parity. */
    private static final double NEGLIGIBLE_LOSS_RATE = 0.005;

    private final double maxLossProbability;

    Protection(double maxLossProbability) {
        this.maxLossProbability = maxLossProbability;
    }

    /** Returns the fewest parity fragments that meet this protection if packets are lost independently. */
    public int computeParityCount(int dataCount, double lossRate) {
        if (this == NONE) {
            return 0;
        }
        // term is the probability that exactly parityCount fragments are lost before the dataCount-th one arrives.
        double term = Math.pow(1 - lossRate, dataCount);
        double lossProbability = 1 - term;
        int parityCount = 0;
        while (lossProbability > maxLossProbability && parityCount < FragmentHeader.getMaxParityCount(dataCount)) {
            parityCount++;
            term *= lossRate * (dataCount + parityCount - 1) / parityCount;
            lossProbability -= term;
        }
        return Math.max(parityCount, this != SPARSE && lossRate > NEGLIGIBLE_LOSS_RATE ? 1 : 0);
    }
}
