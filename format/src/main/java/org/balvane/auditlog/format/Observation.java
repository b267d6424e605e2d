package org.balvane.auditlog.format;

/**
 * What one node saw during one scoring window. A peer in neither set is unknown.
 *
 * @param clockMillis the observer's wall clock, in milliseconds since 1970
 * @param term the term to which {@code leaderSlow} refers
 * @param leaderSlow whether the leader's turnaround was slow while the observer's other peers were not
 * @param rolledBack whether the observer recovered from an old or empty disk and no term has begun since
 */
public record Observation(
        int epoch,
        long window,
        long clockMillis,
        MemberSet fresh,
        MemberSet lagging,
        long term,
        boolean leaderSlow,
        boolean rolledBack)
        implements Encodable {
    public static Observation readFrom(Decoder decoder) {
        return new Observation(
                decoder.readU32(),
                decoder.readU64(),
                decoder.readU64(),
                MemberSet.readFrom(decoder),
                MemberSet.readFrom(decoder),
                decoder.readU64(),
                decoder.readBoolean(),
                decoder.readBoolean());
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
                .writeBoolean(rolledBack);
    }
}
