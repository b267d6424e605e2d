package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.PublicKey;

/**
 * One member's clients.
 *
 * @param keys the registered public keys, by client number
 * @param producers the sequence ends, by {@link ProducerId#toLong}. A row outlives its client's key, so that no
 *     sequence number is ever used twice
 */
record MemberClients(SortedTable keys, SortedTable producers) {
    static final MemberClients EMPTY = fromSections(Section.EMPTY, Section.EMPTY);

    static MemberClients fromSections(Section keys, Section producers) {
        return new MemberClients(
                new SortedTable(keys, PublicKey.LENGTH), new SortedTable(producers, Long.BYTES + Hash.LENGTH));
    }

    boolean hasCapacityForClient() {
        return keys.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER;
    }

    /** Only the producers of registered clients count toward the limit, so revoking a client frees capacity. */
    boolean hasCapacityFor(ProducerId producer) {
        return producers.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER
                || producers.containsKey(producer.toLong())
                || producers
                                .filterKeys(key -> keys.containsKey(key >>> Short.SIZE & Integer.MAX_VALUE))
                                .getRowCount()
                        < Limits.MAX_PRODUCERS_PER_MEMBER;
    }
}
