package org.balvane.auditlog.format;

/**
 * The part of a header that follows from the log, as it stands after the block. Every node recomputes it.
 *
 * @param stateHash the SHA-256 of the version and tag of {@link Snapshot#state} and the SHA-256 of each of its sections
 * @param timeMillis the log time, in milliseconds since 1970
 * @param window the open scoring window
 * @param eligible the members that pass the gate and may lead
 */
public record LedgerSummary(
        long treeSize,
        Hash treeRoot,
        Hash stateHash,
        long timeMillis,
        long window,
        MemberSet eligible,
        MemberSet banned)
        implements Encodable {
    public static LedgerSummary readFrom(Decoder decoder) {
        return new LedgerSummary(
                decoder.readU64(),
                decoder.readHash(),
                decoder.readHash(),
                decoder.readU64(),
                decoder.readU64(),
                MemberSet.readFrom(decoder),
                MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(treeSize)
                .write(treeRoot)
                .write(stateHash)
                .writeI64(timeMillis)
                .writeI64(window)
                .write(eligible)
                .write(banned);
    }
}
