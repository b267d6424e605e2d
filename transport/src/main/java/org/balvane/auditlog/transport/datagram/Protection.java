package org.balvane.auditlog.transport.datagram;

/** How rarely a message may be lost, weakest first. A batch gets the strongest protection among its messages. */
public enum Protection {
    /** No parity. */
    NONE(1),
    /** At 2% packet loss, one parity fragment for up to 12 data fragments. */
    LIGHT(0.03),
    STRONG(1e-4),
    /** Also returned to the caller for retransmission unless it is acknowledged. */
    RELIABLE(1e-5);

    /** Above this packet loss rate, every protected batch has parity. */
    private static final double NEGLIGIBLE_LOSS_RATE = 0.005;

    private static final int MAX_STANDARD_FRAGMENT_LENGTH = 1500;
    private static final int MAX_UNPROTECTED_FRAGMENT_COUNT = 3;
    private static final double MAX_UNPROTECTED_LOSS_PROBABILITY = 0.08;

    private final double maxLossProbability;

    Protection(double maxLossProbability) {
        this.maxLossProbability = maxLossProbability;
    }

    /**
     * Returns false for a chunk of a few jumbo fragments. One parity fragment would add a third or more to a node's
     * traffic, and the block's own code covers the few chunks that are lost (journal/dissemination.md).
     */
    boolean isParityWorthwhile(int dataCount, int fragmentLength, double lossRate) {
        return this != LIGHT
                || fragmentLength <= MAX_STANDARD_FRAGMENT_LENGTH
                || dataCount > MAX_UNPROTECTED_FRAGMENT_COUNT
                || dataCount * lossRate > MAX_UNPROTECTED_LOSS_PROBABILITY;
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
        return Math.max(parityCount, lossRate > NEGLIGIBLE_LOSS_RATE ? 1 : 0);
    }
}
