package org.balvane.auditlog.transport.api;

import java.util.List;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Limits;

/**
 * A node's unverified account of how long its peers' votes have recently taken.
 *
 * @param meanMillis by member number; -1 for the node itself, and for a peer that has not voted recently
 */
public record VoteDelays(List<Integer> meanMillis) implements Response {
    static VoteDelays readFrom(Decoder decoder) {
        return new VoteDelays(decoder.readList("vote delay", Limits.MAX_MEMBER_COUNT, item -> item.readU16() - 1));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(meanMillis.stream()
                .<Encodable>map(millis -> item -> item.writeU16(millis + 1))
                .toList());
    }
}
