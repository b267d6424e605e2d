package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The client keys and producer sequences of one shard.
 *
 * @param revokedClients an index of the newest configuration's list
 */
record ClientRegistry(List<MemberClients> members, Set<ClientId> revokedClients) {
    static ClientRegistry create(List<MemberClients> members, Configuration configuration) {
        return new ClientRegistry(members, new HashSet<>(configuration.revokedClients()));
    }

    @Nullable
    PublicKey findKey(ClientId client) {
        return client.member() < members.size()
                ? members.get(client.member()).keys().findValue(client.number(), PublicKey::readFrom)
                : null;
    }

    ProducerState getProducerState(ProducerId producer) {
        ProducerState state = producer.member() < members.size()
                ? members.get(producer.member()).producers().findValue(producer.toLong(), ProducerState::readFrom)
                : null;
        return state == null ? ProducerState.INITIAL : state;
    }

    boolean canAppend(ProducerId producer, ClientCertificate certificate) {
        PublicKey key = findKey(certificate.client());
        return producer.getClientId().equals(certificate.client())
                && (key == null ? findViolation(certificate) == null : key.equals(certificate.publicKey()))
                && members.get(producer.member()).hasCapacityFor(producer);
    }

    /** Returns the rule that registering {@code certificate} violates, or null. */
    @Nullable
    String findViolation(ClientCertificate certificate) {
        ClientId client = certificate.client();
        if (client.member() >= members.size() || revokedClients.contains(client)) {
            return client + " is revoked or belongs to no member";
        }
        if (findKey(client) != null) {
            return client + " already has a registered key";
        }
        return members.get(client.member()).hasCapacityForClient()
                ? null
                : "member " + client.member() + " has reached the limit of " + Limits.MAX_PRODUCERS_PER_MEMBER
                        + " clients";
    }

    /** Returns the rule that appending {@code bundle} violates, or null. */
    @Nullable
    String findViolation(Bundle bundle) {
        ProducerId producer = bundle.getProducer();
        if (findKey(producer.getClientId()) == null) {
            return "the client of " + bundle + " has no registered key";
        }
        ProducerState state = getProducerState(producer);
        if (!bundle.getStart().equals(state)) {
            return bundle + " does not continue the leaf before sequence " + state.nextSequence();
        }
        return members.get(producer.member()).hasCapacityFor(producer)
                ? null
                : "member " + producer.member() + " has reached the limit of " + Limits.MAX_PRODUCERS_PER_MEMBER
                        + " producers";
    }

    ClientRegistry withCertificate(ClientCertificate certificate) {
        ClientId client = certificate.client();
        MemberClients clients = members.get(client.member());
        return withMember(
                client.member(),
                new MemberClients(
                        clients.keys().withValue(client.number(), certificate.publicKey()), clients.producers()));
    }

    ClientRegistry withBundle(Bundle bundle) {
        ProducerId producer = bundle.getProducer();
        MemberClients clients = members.get(producer.member());
        return withMember(
                producer.member(),
                new MemberClients(clients.keys(), clients.producers().withValue(producer.toLong(), bundle.getEnd())));
    }

    /** Unregisters the keys that {@code next} revokes, and those whose issuing admin key or member it retires. */
    ClientRegistry withConfiguration(Configuration previous, Configuration next) {
        Set<ClientId> revoked = new HashSet<>(next.revokedClients());
        List<MemberClients> updated = IntStream.range(0, members.size())
                .mapToObj(member -> {
                    Member before = previous.members().get(member);
                    Member after = next.members().get(member);
                    boolean sameIssuer = before.name().equals(after.name())
                            && before.adminKey().equals(after.adminKey());
                    MemberClients clients = members.get(member);
                    return new MemberClients(
                            clients.keys()
                                    .filterKeys(number ->
                                            sameIssuer && !revoked.contains(new ClientId(member, (int) number))),
                            clients.producers());
                })
                .toList();
        return new ClientRegistry(updated, revoked);
    }

    private ClientRegistry withMember(int member, MemberClients clients) {
        List<MemberClients> updated = new ArrayList<>(members);
        updated.set(member, clients);
        return new ClientRegistry(updated, revokedClients);
    }
}
