package org.balvane.auditlog.format.history;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The erasure code of a range. It stays when the voters change: fewer voters hold several fragments each, and more voters repeat them.
 *
 * @param dataCount how many fragments rebuild a range
 */
public record CodeParameters(int dataCount) implements Encodable {
    /** A stripe is {@code dataCount} cells of content, and gives one cell to each fragment. Only the last one is shorter. */
    public static final int CELL_BYTES = 16 * 1024;

    /** At least half of any voters remain beside {@code f} liars and the margin. With this factor, their fragments always suffice. */
    private static final int EXPANSION_FACTOR = 4;

    public static final int MAX_DATA_COUNT = Limits.MAX_MEMBER_COUNT / 2;
    public static final int MAX_FRAGMENT_COUNT = EXPANSION_FACTOR * MAX_DATA_COUNT;

    public CodeParameters {
        FormatException.checkRange("data fragment count", dataCount, 1, MAX_DATA_COUNT);
    }

    /** Returns the code of the ranges that are certified under {@code configuration}. */
    public static CodeParameters of(Configuration configuration) {
        // Of any quorum, q - f members are honest. The smallest clusters share one code, so that their changes need not
        // wait for every member.
        return new CodeParameters(
                configuration.getFaultLimit() == 1 ? 2 : configuration.getQuorum() - configuration.getFaultLimit());
    }

    /** Returns how many members must sign a custody certificate. Those beyond a quorum are the margin for lost disks. */
    public static int getRequiredHolderCount(Configuration configuration) {
        return getRequiredHolderCount(configuration.getVoters().size(), configuration.getQuorum());
    }

    public static int getRequiredHolderCount(int voterCount, int quorum) {
        return quorum + Math.ceilDiv(voterCount - quorum, 2);
    }

    public static int getMargin(Configuration configuration) {
        return getRequiredHolderCount(configuration) - configuration.getQuorum();
    }

    public static CodeParameters readFrom(Decoder decoder) {
        return new CodeParameters(decoder.readU8());
    }

    public int getFragmentCount() {
        return EXPANSION_FACTOR * dataCount;
    }

    public int getStripeBytes() {
        return dataCount * CELL_BYTES;
    }

    /**
     * Returns how many fragments each voter holds, so that those beside {@code f} liars and the margin have {@code dataCount}. Above four
     * voters, that holds without one more, so that a change need not wait for a member that is down.
     */
    public int countFragmentsPerVoter(Configuration configuration) {
        int remainingCount = configuration.getVoterCount() - configuration.getFaultLimit() - getMargin(configuration);
        return Math.ceilDiv(dataCount, Math.max(2, remainingCount - 1));
    }

    /** Returns the most voters that hold the same fragment. */
    public int countCopies(Configuration configuration) {
        return Math.ceilDiv(configuration.getVoterCount() * countFragmentsPerVoter(configuration), getFragmentCount());
    }

    /** Returns the least number of voters such that any that many hold {@code dataCount} distinct fragments. */
    public int countSufficientVoters(Configuration configuration) {
        return (dataCount - 1) * countCopies(configuration) / countFragmentsPerVoter(configuration) + 1;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(dataCount);
    }
}
