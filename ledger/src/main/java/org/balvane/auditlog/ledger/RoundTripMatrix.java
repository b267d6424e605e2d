package org.balvane.auditlog.ledger;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Observation;

/** One row per observer, with the round trips that it last reported. Immutable. */
final class RoundTripMatrix implements Encodable {
    private final int memberCount;
    private final byte[] roundTripsMillis;

    private RoundTripMatrix(int memberCount, byte[] roundTripsMillis) {
        this.memberCount = memberCount;
        this.roundTripsMillis = roundTripsMillis;
    }

    static RoundTripMatrix createUnmeasured(int memberCount) {
        byte[] roundTripsMillis = new byte[memberCount * memberCount];
        Arrays.fill(roundTripsMillis, (byte) Observation.MAX_ROUND_TRIP_MILLIS);
        return new RoundTripMatrix(memberCount, roundTripsMillis);
    }

    static RoundTripMatrix readFrom(Decoder decoder, int memberCount) {
        return new RoundTripMatrix(
                memberCount, decoder.readRaw(memberCount * memberCount).toByteArray());
    }

    RoundTripMatrix withRow(int observer, Bytes row) {
        byte[] updated = roundTripsMillis.clone();
        System.arraycopy(row.toByteArray(), 0, updated, observer * memberCount, memberCount);
        return new RoundTripMatrix(memberCount, updated);
    }

    /**
     * Returns each member's distance: the round trip within which it has a quorum, by its peers' reports. At least f other
     * peers report no less and f no more, so it lies between two honest reports.
     */
    int[] computeDistancesMillis(int quorum) {
        return IntStream.range(0, memberCount)
                .map(member -> IntStream.range(0, memberCount)
                        .filter(observer -> observer != member)
                        .map(observer -> Byte.toUnsignedInt(roundTripsMillis[observer * memberCount + member]))
                        .sorted()
                        .toArray()[quorum - 2])
                .toArray();
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeRaw(Bytes.wrap(roundTripsMillis));
    }
}
