package org.balvane.auditlog.transport.api;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;

/**
 * What a node must establish before it answers a reader.
 *
 * @param knownTreeSize the tree size of the reader's largest receipt or checkpoint, or 0; the answer covers it and
 *     proves consistency with it
 * @param confirm whether the node must also confirm with a quorum that it covers every receipt issued so far
 */
public record Freshness(long knownTreeSize, boolean confirm) implements Encodable {
    public static Freshness readFrom(Decoder decoder) {
        return new Freshness(decoder.readU64(), decoder.readBoolean());
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(knownTreeSize).writeBoolean(confirm);
    }
}
