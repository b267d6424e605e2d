package org.balvane.auditlog.format;

/**
 * What one node saw during one scoring window. A peer in neither set is unknown.
 *
 * @param clockMillis the observer's wall clock, in milliseconds since 1970
 * @param term the term to which {@code leaderSlow} refers
 * @param leaderSlow whether the leader's turnaround was slow while the observer's other peers were not
 * @param rolledBack whether the observer recovered from an old or empty disk and no term has begun since
 * @param roundTripsMillis the observer's least round trip to each member, one unsigned byte each, or empty. Needs ledger version 3
 */
public record Observation(
        int epoch,
        long window,
        long clockMillis,
        MemberSet fresh,
        MemberSet lagging,
        long term,
        boolean leaderSlow,
        boolean rolledBack,
        Bytes roundTripsMillis)
        implements Encodable {
    /** Also stands for a longer round trip, and for one that was never measured. */
    public static final int MAX_ROUND_TRIP_MILLIS = 255;

    private static final int ROLLED_BACK_FLAG = 1;
    private static final int ROUND_TRIPS_FLAG = 2;

    /** Creates an observation without round trips. */
    public Observation(
            int epoch,
            long window,
            long clockMillis,
            MemberSet fresh,
            MemberSet lagging,
            long term,
            boolean leaderSlow,
            boolean rolledBack) {
        this(epoch, window, clockMillis, fresh, lagging, term, leaderSlow, rolledBack, Bytes.EMPTY);
    }

    public static Observation readFrom(Decoder decoder) {
        int epoch = decoder.readU32();
        long window = decoder.readU64();
        long clockMillis = decoder.readU64();
        MemberSet fresh = MemberSet.readFrom(decoder);
        MemberSet lagging = MemberSet.readFrom(decoder);
        long term = decoder.readU64();
        boolean leaderSlow = decoder.readBoolean();
        int flags = FormatException.checkRange("the flags", decoder.readU8(), 0, ROLLED_BACK_FLAG | ROUND_TRIPS_FLAG);
        Bytes roundTripsMillis = (flags & ROUND_TRIPS_FLAG) == 0
                ? Bytes.EMPTY
                : decoder.readRaw(FormatException.checkRange(
                                "the round trip count", decoder.readU8(), 1, Limits.MAX_MEMBER_COUNT))
                        .copy();
        return new Observation(
                epoch,
                window,
                clockMillis,
                fresh,
                lagging,
                term,
                leaderSlow,
                (flags & ROLLED_BACK_FLAG) != 0,
                roundTripsMillis);
    }

    public Observation withRoundTrips(Bytes newRoundTripsMillis) {
        return new Observation(
                epoch, window, clockMillis, fresh, lagging, term, leaderSlow, rolledBack, newRoundTripsMillis);
    }

    public boolean hasRoundTrips() {
        return roundTripsMillis.length() > 0;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU32(epoch)
                .writeI64(window)
                .writeI64(clockMillis)
                .write(fresh)
                .write(lagging)
                .writeI64(term)
                .writeBoolean(leaderSlow)
                .writeU8((rolledBack ? ROLLED_BACK_FLAG : 0) | (hasRoundTrips() ? ROUND_TRIPS_FLAG : 0));
        if (hasRoundTrips()) {
            encoder.writeU8(roundTripsMillis.length()).writeRaw(roundTripsMillis);
        }
    }
}
