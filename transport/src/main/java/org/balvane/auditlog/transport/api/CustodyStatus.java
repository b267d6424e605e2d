package org.balvane.auditlog.transport.api;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;

/**
 * A node's unverified account of the coded history.
 *
 * @param codedSize the entries under a custody certificate
 * @param expiredSize the first of those, whose retention has ended
 * @param missingFragmentCount the certified ranges of which the node has no intact fragment
 * @param failedMembers the members that have failed the node's last challenge
 */
public record CustodyStatus(long codedSize, long expiredSize, long missingFragmentCount, MemberSet failedMembers)
        implements Response {
    static CustodyStatus readFrom(Decoder decoder) {
        return new CustodyStatus(decoder.readU64(), decoder.readU64(), decoder.readU64(), MemberSet.readFrom(decoder));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(codedSize)
                .writeI64(expiredSize)
                .writeI64(missingFragmentCount)
                .write(failedMembers);
    }
}
