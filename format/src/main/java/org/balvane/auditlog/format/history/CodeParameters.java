package org.balvane.auditlog.format.history;

import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Limits;

/**
 * The erasure code of the ranges that are certified in one epoch.
 *
 * @param memberCount one more than the highest {@linkplain FragmentAssignment position} of a voter
 * @param dataCount how many fragments rebuild a range
 */
public record CodeParameters(int memberCount, int dataCount) implements Encodable {
    /** A stripe is {@code dataCount} cells of content, and gives one cell to each fragment. Only the last one is shorter. */
    public static final int CELL_BYTES = 16 * 1024;

    /** Lets a small cluster grow to about 30 members. */
    private static final int MIN_FRAGMENT_COUNT = 16;

    public CodeParameters {
        FormatException.checkRange("member count", memberCount, Limits.MIN_MEMBER_COUNT, Limits.MAX_MEMBER_COUNT);
        FormatException.checkRange("data fragment count", dataCount, 1, memberCount);
    }

    /** Returns how many members must sign a custody certificate. Those beyond a quorum are the margin for lost disks. */
    public static int getRequiredHolderCount(Configuration configuration) {
        return getRequiredHolderCount(configuration.getVoters().size(), configuration.getQuorum());
    }

    public static int getRequiredHolderCount(int voterCount, int quorum) {
        return quorum + Math.ceilDiv(voterCount - quorum, 2);
    }

    public static CodeParameters readFrom(Decoder decoder) {
        return new CodeParameters(decoder.readU8(), decoder.readU8());
    }

    /** The fragments from {@code memberCount} on are for members that join later. */
    public int getFragmentCount() {
        return Math.max(MIN_FRAGMENT_COUNT, memberCount + memberCount / 2);
    }

    public int getStripeBytes() {
        return dataCount * CELL_BYTES;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(memberCount).writeU8(dataCount);
    }
}
