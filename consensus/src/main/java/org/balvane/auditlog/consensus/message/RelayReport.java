package org.balvane.auditlog.consensus.message;

import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.MemberSet;

/**
 * What the relays deliver to the sender. Nothing in it is proven.
 *
 * @param chunkLimit the most data chunks with which the sender expects to decode a block without repair
 * @param absentRelays the peers whose chunks of an overdue block are missing; empty in a periodic report
 */
public record RelayReport(int chunkLimit, MemberSet absentRelays) implements DisseminationMessage {
    static RelayReport readFrom(Decoder decoder) {
        return new RelayReport(decoder.readU8(), MemberSet.readFrom(decoder));
    }

    @Override
    public Delivery getDelivery() {
        return Delivery.VOTE;
    }

    @Override
    public void writeTo(Encoder encoder) {
        encoder.writeU8(chunkLimit).write(absentRelays);
    }
}
