package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;

/**
 * Asks for the data chunks of a block at {@code chunkIndexes}. If that set is empty, it asks for the chunk that the
 * recipient sent to the requester, as the leader or as a relay.
 */
public record ChunkRequest(long height, Hash hash, MemberSet chunkIndexes) implements DisseminationMessage {
    static ChunkRequest readFrom(Decoder decoder) {
        return new ChunkRequest(decoder.readU64(), decoder.readHash(), MemberSet.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return chunkIndexes.isEmpty() ? Delivery.VOTE : Delivery.FORWARD;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeI64(height).write(hash).write(chunkIndexes);
    }
}
