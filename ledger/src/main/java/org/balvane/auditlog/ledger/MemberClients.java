package org.balvane.auditlog.ledger;

import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.PublicKey;

/**
 * One member's clients.
 *
 * @param keys the registered public keys, by client number
 * @param producers the sequence ends, by {@link ProducerId#toLong}. A row stays while its client could get a key again,
 *     so that no sequence number is ever used twice
 * @param revocations the epoch in which the member revoked a client, by client number
 */
record MemberClients(SortedTable keys, SortedTable producers, SortedTable revocations) {
    static final MemberClients EMPTY = fromSections(Section.EMPTY, Section.EMPTY, Section.EMPTY);

    static MemberClients fromSections(Section keys, Section producers, Section revocations) {
        return new MemberClients(
                new SortedTable(keys, PublicKey.LENGTH),
                new SortedTable(producers, Long.BYTES + Hash.LENGTH),
                new SortedTable(revocations, Integer.BYTES));
    }

    boolean hasCapacityForClient() {
        return keys.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER;
    }

    /** Counts the producers of registered clients only, and at most {@code streamQuota} of each client. */
    boolean hasCapacityForProducer(int streamQuota) {
        if (producers.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER) {
            return true;
        }
        int producerCount = 0;
        int rowIndex = 0;
        while (rowIndex < producers.getRowCount()) {
            ClientId client = ProducerId.fromLong(producers.getKey(rowIndex)).getClientId();
            int streamCount = countStreams(client);
            producerCount += keys.containsKey(client.number()) ? Math.min(streamCount, streamQuota) : 0;
            rowIndex += streamCount;
        }
        return producerCount < Limits.MAX_PRODUCERS_PER_MEMBER;
    }

    /** Revocations are permanent, so only a new epoch, which takes a quorum, lets a member add to a full share of the state. */
    boolean hasCapacityForRevocation(int epoch) {
        return revocations.getRowCount() < Limits.MAX_REVOCATIONS_PER_EPOCH
                || revocations.countValues(value -> value.readU32() == epoch) < Limits.MAX_REVOCATIONS_PER_EPOCH;
    }

    int countStreams(ClientId client) {
        long firstKey = new ProducerId(client.member(), client.number(), 0).toLong();
        return producers.countKeys(firstKey, firstKey + (1 << Short.SIZE));
    }

    MemberClients withKeys(SortedTable newKeys) {
        return new MemberClients(newKeys, producers, revocations);
    }

    MemberClients withBundle(Bundle bundle) {
        return new MemberClients(
                keys, producers.withValue(bundle.getProducer().toLong(), bundle.getEnd()), revocations);
    }

    MemberClients withRevocation(int clientNumber, int epoch) {
        return new MemberClients(
                keys.filterKeys(number -> number != clientNumber),
                producers.filterKeys(producer -> ProducerId.fromLong(producer).client() != clientNumber),
                revocations.withValue(clientNumber, encoder -> encoder.writeU32(epoch)));
    }
}
