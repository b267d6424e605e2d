package org.balvane.auditlog.ledger;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Configuration;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.PublicKey;
import org.jspecify.annotations.Nullable;

/**
 * The client keys and producer sequences of one shard.
 *
 * @param revokedClients an index of the newest configuration's list
 */
record ClientRegistry(List<MemberClients> members, Set<ClientId> revokedClients, MemberSet voters) {
    static ClientRegistry create(List<MemberClients> members, Configuration configuration) {
        return new ClientRegistry(members, new HashSet<>(configuration.revokedClients()), configuration.getVoters());
    }

    @Nullable
    PublicKey findKey(ClientId client) {
        return client.member() < members.size()
                ? members.get(client.member()).keys().findValue(client.number(), PublicKey::readFrom)
                : null;
    }

    Stream<ProducerId> streamProducers(int member) {
        if (member >= members.size()) {
            return Stream.empty();
        }
        SortedTable producers = members.get(member).producers();
        return IntStream.range(0, producers.getRowCount())
                .mapToObj(rowIndex -> ProducerId.fromLong(producers.getKey(rowIndex)));
    }

    ProducerState getProducerState(ProducerId producer) {
        ProducerState state = producer.member() < members.size()
                ? members.get(producer.member()).producers().findValue(producer.toLong(), ProducerState::readFrom)
                : null;
        return state == null ? ProducerState.INITIAL : state;
    }

    boolean isRevokedByMember(ClientId client) {
        return client.member() < members.size()
                && members.get(client.member()).revocations().containsKey(client.number());
    }

    /** Returns the rule that keeps {@code producer} from appending under {@code certificate}, or null. */
    @Nullable
    String findViolation(ProducerId producer, ClientCertificate certificate, int version) {
        if (!producer.getClientId().equals(certificate.client())) {
            return "the certificate is for " + certificate.client() + "; expected " + producer.getClientId();
        }
        String violation =
                certificate.publicKey().equals(findKey(certificate.client())) ? null : findViolation(certificate);
        return violation != null ? violation : findCapacityViolation(producer, version);
    }

    /** Returns the rule that registering {@code certificate} violates, or null. */
    @Nullable
    String findViolation(ClientCertificate certificate) {
        ClientId client = certificate.client();
        if (!voters.contains(client.member()) || revokedClients.contains(client) || isRevokedByMember(client)) {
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
    String findViolation(Bundle bundle, int version) {
        ProducerId producer = bundle.getProducer();
        if (findKey(producer.getClientId()) == null) {
            return "the client of " + bundle + " has no registered key";
        }
        ProducerState state = getProducerState(producer);
        if (!isValidStart(bundle.getStart(), state, version)) {
            return bundle + " does not continue the leaf before sequence " + state.nextSequence();
        }
        return findCapacityViolation(producer, version);
    }

    /** Returns whether a bundle that begins at {@code start} may follow a sequence that ends at {@code end}. */
    static boolean isValidStart(ProducerState start, ProducerState end, int version) {
        return LedgerRule.SESSION_NONCES.isActiveIn(version) ? start.equalsIgnoringNonce(end) : start.equals(end);
    }

    /** Returns the rule that logging {@code revocation} under {@code configuration} violates, or null. */
    @Nullable
    String findViolation(ClientRevocation revocation, Configuration configuration) {
        ClientId client = revocation.client();
        if (!voters.contains(client.member()) || isRevokedByMember(client)) {
            return client + " is already revoked or belongs to no member";
        }
        int epoch = configuration.epoch();
        if (!revocation
                .adminKey()
                .equals(configuration.members().get(client.member()).adminKey())) {
            return "the revocation of " + client + " does not name that member's admin key of epoch " + epoch;
        }
        return members.get(client.member()).hasCapacityForRevocation(epoch)
                ? null
                : "member " + client.member() + " has reached the limit of " + Limits.MAX_REVOCATIONS_PER_EPOCH
                        + " revocations in epoch " + epoch;
    }

    ClientRegistry withCertificate(ClientCertificate certificate) {
        ClientId client = certificate.client();
        MemberClients clients = members.get(client.member());
        return withMember(
                client.member(), clients.withKeys(clients.keys().withValue(client.number(), certificate.publicKey())));
    }

    ClientRegistry withBundle(Bundle bundle) {
        int member = bundle.getProducer().member();
        return withMember(member, members.get(member).withBundle(bundle));
    }

    ClientRegistry withRevocation(ClientId client, int epoch) {
        return withMember(client.member(), members.get(client.member()).withRevocation(client.number(), epoch));
    }

    /** Unregisters the keys that {@code next} revokes, and those whose issuing admin key or member it retires. */
    ClientRegistry withConfiguration(Configuration previous, Configuration next) {
        Set<ClientId> revoked = new HashSet<>(next.revokedClients());
        List<MemberClients> updated = IntStream.range(0, next.getSlotCount())
                .mapToObj(member -> {
                    if (member >= members.size()) {
                        return MemberClients.EMPTY;
                    }
                    Member before = previous.members().get(member);
                    Member after = next.members().get(member);
                    boolean sameIssuer = next.isVoter(member)
                            && before.name().equals(after.name())
                            && before.adminKey().equals(after.adminKey());
                    MemberClients clients = members.get(member);
                    return clients.withKeys(clients.keys()
                            .filterKeys(number -> sameIssuer && !revoked.contains(new ClientId(member, (int) number))));
                })
                .toList();
        return new ClientRegistry(updated, revoked, next.getVoters());
    }

    @Nullable
    String findCapacityViolation(ProducerId producer, int version) {
        MemberClients clients = members.get(producer.member());
        if (clients.producers().containsKey(producer.toLong())) {
            return null;
        }
        int streamQuota =
                LedgerRule.STREAM_QUOTA.isActiveIn(version) ? Limits.MAX_STREAMS_PER_CLIENT : Integer.MAX_VALUE;
        if (clients.countStreams(producer.getClientId()) >= streamQuota) {
            return producer.getClientId() + " has reached the limit of " + streamQuota
                    + " streams; use one of them, or another credential";
        }
        return clients.hasCapacityForProducer(streamQuota)
                ? null
                : "member " + producer.member() + " has reached the limit of " + Limits.MAX_PRODUCERS_PER_MEMBER
                        + " producers; revoking a client frees its producers";
    }

    private ClientRegistry withMember(int member, MemberClients clients) {
        List<MemberClients> updated = new ArrayList<>(members);
        updated.set(member, clients);
        return new ClientRegistry(updated, revokedClients, voters);
    }
}
