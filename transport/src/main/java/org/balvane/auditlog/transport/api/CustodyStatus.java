package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.MemberSet;

/**
 * A node's unverified account of the coded history.
 *
 * @param codedSize the entries under a custody certificate
 * @param expiredSize the first of those, whose retention has ended
 * @param missingFragmentCount the certified ranges of which the node has no intact fragment
 * @param failedMembers the members that have failed the node's last challenge
 * @param unrepairedRanges the oldest ranges whose fragments the node has found damaged or has failed to rebuild
 */
public record CustodyStatus(
        long codedSize,
        long expiredSize,
        long missingFragmentCount,
        MemberSet failedMembers,
        List<LogSpan> unrepairedRanges)
        implements Response {
    private static final int MAX_RANGE_COUNT = 4096;

    public CustodyStatus {
        unrepairedRanges = unrepairedRanges.stream().limit(MAX_RANGE_COUNT).toList();
    }

    static CustodyStatus readFrom(Decoder decoder) {
        return new CustodyStatus(
                decoder.readU64(),
                decoder.readU64(),
                decoder.readU64(),
                MemberSet.readFrom(decoder),
                decoder.readList("unrepaired range", MAX_RANGE_COUNT, LogSpan::readFrom));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(codedSize)
                .writeI64(expiredSize)
                .writeI64(missingFragmentCount)
                .write(failedMembers)
                .writeList(unrepairedRanges);
    }
}
