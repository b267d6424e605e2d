package org.balvane.auditlog.format;

import java.util.List;

/**
 * The signed headers that a node has seen and does not know to be committed. Each may become half of an {@link Evidence}.
 *
 * @param proposed those that arrived as blocks of an elected leader
 * @param relayed those that arrived outside their term; their signer need not have been elected
 * @param unverified those that arrived before the keys of their epoch; they may be forged
 */
public record RetainedHeaders(List<SignedHeader> proposed, List<SignedHeader> relayed, List<SignedHeader> unverified)
        implements Encodable {
    public static final RetainedHeaders EMPTY = new RetainedHeaders(List.of(), List.of(), List.of());

    public static RetainedHeaders readFrom(Decoder decoder) {
        return new RetainedHeaders(
                decoder.readList("proposed header", Integer.MAX_VALUE, SignedHeader::readFrom),
                decoder.readList("relayed header", Integer.MAX_VALUE, SignedHeader::readFrom),
                decoder.readList("unverified header", Integer.MAX_VALUE, SignedHeader::readFrom));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeList(proposed).writeList(relayed).writeList(unverified);
    }
}
