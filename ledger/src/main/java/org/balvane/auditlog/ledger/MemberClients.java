package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Encodable;
import org.balvane.auditlog.format.Encoder;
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
 * @param revocations the clients that the member revoked, by client number
 */
record MemberClients(SortedTable keys, SortedTable producers, SortedTable revocations) {
    static final MemberClients EMPTY = fromSections(Section.EMPTY, Section.EMPTY, Section.EMPTY);

    /** @param index the number of the member's earlier revocations */
    private record Revocation(int epoch, int index) implements Encodable {
        static Revocation readFrom(Decoder decoder) {
            return new Revocation(decoder.readU32(), decoder.readU32());
        }

        @Override
        public void writeTo(Encoder encoder) {
            encoder.writeU32(epoch).writeU32(index);
        }
    }

    static MemberClients fromSections(Section keys, Section producers, Section revocations) {
        return new MemberClients(
                new SortedTable(keys, PublicKey.LENGTH),
                new SortedTable(producers, Long.BYTES + Hash.LENGTH),
                new SortedTable(revocations, 2 * Integer.BYTES));
    }

    boolean hasCapacityForClient() {
        return keys.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER;
    }

    /** Counts the producers of registered clients only, and at most {@code streamQuota} of each client. */
    boolean hasCapacityForProducer(int streamQuota) {
        return producers.getRowCount() < Limits.MAX_PRODUCERS_PER_MEMBER
                || listClientsWithStreams().stream()
                                .filter(client -> keys.containsKey(client.number()))
                                .mapToInt(client -> Math.min(countStreams(client), streamQuota))
                                .sum()
                        < Limits.MAX_PRODUCERS_PER_MEMBER;
    }

    /** Revocations are permanent, so only a new epoch, which takes a quorum, lets a member add to a full share of the state. */
    boolean hasCapacityForRevocation(int epoch) {
        return revocations.getRowCount() < Limits.MAX_REVOCATIONS_PER_EPOCH
                || revocations.countValues(value -> Revocation.readFrom(value).epoch() == epoch)
                        < Limits.MAX_REVOCATIONS_PER_EPOCH;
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
                        producers,
                        revocations.withValue(clientNumber, new Revocation(epoch, revocations.getRowCount())))
                .withoutOldRevokedProducers();
    }

    /** Keeps the most recently revoked producers, whose sequence ends tell a successor which entries are saved already. */
    private MemberClients withoutOldRevokedProducers() {
        NavigableMap<Integer, ClientId> clientsByRevocationIndex = new TreeMap<>();
        for (ClientId client : listClientsWithStreams()) {
            Revocation revocation = revocations.findValue(client.number(), Revocation::readFrom);
            if (revocation != null) {
                clientsByRevocationIndex.put(revocation.index(), client);
            }
        }
        Set<ClientId> removedClients = new HashSet<>();
        int laterProducerCount = 0;
        for (ClientId client : clientsByRevocationIndex.descendingMap().values()) {
            if (laterProducerCount >= Limits.MAX_PRODUCERS_PER_MEMBER) {
                removedClients.add(client);
            }
            laterProducerCount += countStreams(client);
        }
        return new MemberClients(
                keys,
                producers.filterKeys(
                        key -> !removedClients.contains(ProducerId.fromLong(key).getClientId())),
                revocations);
    }

    private List<ClientId> listClientsWithStreams() {
        List<ClientId> clients = new ArrayList<>();
        for (int rowIndex = 0; rowIndex < producers.getRowCount(); rowIndex += countStreams(clients.getLast())) {
            clients.add(ProducerId.fromLong(producers.getKey(rowIndex)).getClientId());
        }
        return clients;
    }
}
