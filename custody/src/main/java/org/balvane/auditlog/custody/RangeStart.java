package org.balvane.auditlog.custody;

import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.ledger.LedgerState;

/** The start of a range's content: the ledger before its first block, from which the range can be replayed by itself. */
record RangeStart(BlockHeader parent, MerkleFrontier frontier, Bytes state) implements Encodable {
    static RangeStart of(LedgerState state) {
        return new RangeStart(state.getHeader(), state.getFrontier(), state.encodeContents());
    }

    static RangeStart readFrom(Decoder decoder) {
        return new RangeStart(
                BlockHeader.readFrom(decoder),
                MerkleFrontier.readFrom(decoder),
                decoder.readBytes("ledger state", Integer.MAX_VALUE));
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.write(parent).write(frontier).write(state);
    }
}
