package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ClientRevocation;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

/** What one client can take from its member, and one member from the ledger state. */
final class ClientLimitsTest {
    private static final ClientId CLIENT = new ClientId(2, 7);
    private static final ProducerId OTHER_PRODUCER = new ProducerId(2, 100, 0);

    private final TestCluster cluster = new TestCluster(4, 1);
    private TestChain chain = new TestChain(cluster, 0);

    @Test
    void oneClientCannotExhaustItsMembersProducers() {
        assertThat(openAllStreams(CLIENT)).isEqualTo(128);
        assertThat(canAppend(OTHER_PRODUCER)).isTrue();
        assertThat(canAppend(createProducer(CLIENT, 127))).isTrue();
        assertThatThrownBy(() -> appendEntry(createProducer(CLIENT, 65535))).hasMessageContaining("rejected");
    }

    @Test
    void quotaHoldsWithinOneBlock() {
        appendEntry(createProducer(CLIENT, 65535));
        BlockBuilder builder =
                new BlockBuilder(chain.getState(), chain.getState().getHeader().leadership());
        for (int stream = 0; stream < 200; stream++) {
            builder.tryAdd(chain.signBundle(createProducer(CLIENT, stream), chain.createEntries(1, 1)));
        }
        assertThat(builder.getEntryCount()).isEqualTo(127);
    }

    @Test
    void upgradeUnblocksAnExhaustedMemberAndKeepsExistingStreams() {
        chain = new TestChain(TestCluster.createAtLedgerVersion1(4, 1), 0);
        assertThat(openAllStreams(CLIENT)).isEqualTo(1024);
        assertThat(canAppend(OTHER_PRODUCER)).isFalse();

        chain.appendRecords(List.of(chain.signUpgrade(2)));
        assertThat(canAppend(OTHER_PRODUCER)).isTrue();
        assertThat(canAppend(createProducer(CLIENT, 1023))).isTrue();
        assertThat(canAppend(createProducer(CLIENT, 1024))).isFalse();
    }

    @Test
    void producerLimitAppliesPerMemberAndAConfigurationFreesCapacity() {
        IntStream.range(0, 8).forEach(number -> openAllStreams(new ClientId(2, number)));
        assertThat(List.of(createProducer(CLIENT, 0), new ProducerId(3, 8, 0))).allMatch(this::canAppend);
        assertThat(canAppend(OTHER_PRODUCER)).isFalse();
        assertThatThrownBy(() -> appendEntry(OTHER_PRODUCER)).hasMessageContaining("rejected");
        chain.activateConfiguration(cluster.chain.getNewest().members(), List.of(CLIENT));
        assertThat(canAppend(OTHER_PRODUCER)).isTrue();
    }

    @Test
    void revocationFreesProducers() {
        IntStream.range(0, 8).forEach(number -> openAllStreams(new ClientId(2, number)));
        assertThat(canAppend(OTHER_PRODUCER)).isFalse();
        chain.appendRecords(List.of(chain.signRevocation(CLIENT)));
        assertThat(canAppend(OTHER_PRODUCER)).isTrue();
    }

    @Test
    void stateKeepsOnlyTheMostRecentlyRevokedProducers() {
        List<ClientId> clients = IntStream.of(5, 9, 0, 1, 2, 3, 4, 6, 7, 8)
                .mapToObj(number -> new ClientId(2, number))
                .toList();
        for (ClientId client : clients) {
            assertThat(openAllStreams(client)).isEqualTo(128);
            chain.appendRecords(List.of(chain.signRevocation(client)));
        }
        assertThat(clients)
                .filteredOn(client -> chain.getState()
                                .getProducerState(createProducer(client, 0))
                                .nextSequence()
                        == 1)
                .isEqualTo(clients.subList(2, 10));
    }

    @Test
    void revocationSurvivesSnapshotsAndANewAdminKey() throws VerificationException {
        appendEntry(createProducer(CLIENT, 0));
        chain.appendRecords(List.of(chain.signRevocation(CLIENT)));
        ClientRevocation signedWithRetiredKey = chain.signRevocation(OTHER_PRODUCER.getClientId());
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        Member member = members.get(2);
        Ed25519 adminKey = Ed25519.generate();
        members.set(
                2,
                new Member(
                        member.name(),
                        adminKey.getPublicKey(),
                        member.signingKey(),
                        member.tlsAuthority(),
                        member.addresses()));
        chain.activateConfiguration(members, List.of());
        cluster.adminKeys.set(2, adminKey);

        LedgerState restored = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(chain.getHeight()));
        assertThat(restored.findAppendViolation(createProducer(CLIENT, 0), chain.issueCertificate(CLIENT)))
                .contains("client 7 of member 2 is revoked");
        assertThat(restored.isAdmissible(chain.signRevocation(CLIENT))).isFalse();
        assertThat(restored.isAdmissible(signedWithRetiredKey)).isFalse();
    }

    @Test
    void onlyTheMembersAdminKeyRevokes() {
        ClientRevocation valid = chain.signRevocation(CLIENT);
        for (Ed25519 key : List.of(cluster.adminKeys.get(1), cluster.signingKeys.get(2), chain.getClientKey(CLIENT))) {
            ClientRevocation signed = ClientRevocation.sign(cluster.chain.getGenesisHash(), CLIENT, key);
            assertThat(chain.getState().findViolation(signed)).contains("admin key");
            ClientRevocation forged = new ClientRevocation(CLIENT, valid.adminKey(), signed.signature());
            assertThatThrownBy(() -> chain.appendRecords(List.of(forged))).hasMessageContaining("invalid signature");
        }
        ClientRevocation ofNonMember = new ClientRevocation(new ClientId(4, 0), valid.adminKey(), valid.signature());
        assertThat(chain.getState().findViolation(ofNonMember)).contains("no member");
    }

    @Test
    void revocationsAreLimitedPerMemberAndEpoch() {
        for (int number = 1000; number < 1000 + Limits.MAX_REVOCATIONS_PER_EPOCH; number++) {
            chain.appendRecords(List.of(chain.signRevocation(new ClientId(2, number))));
        }
        assertThat(chain.getState().findViolation(chain.signRevocation(CLIENT)))
                .contains("1024 revocations in epoch 0");
        assertThat(chain.getState().isAdmissible(chain.signRevocation(new ClientId(1, 7))))
                .isTrue();

        chain.activateConfiguration(cluster.chain.getNewest().members(), List.of());
        assertThat(chain.getState().isAdmissible(chain.signRevocation(CLIENT))).isTrue();
    }

    /** Appends to new streams until the ledger refuses one, and returns their count. */
    private int openAllStreams(ClientId client) {
        int streamCount = 0;
        while (canAppend(createProducer(client, streamCount))) {
            appendEntry(createProducer(client, streamCount++));
        }
        return streamCount;
    }

    private static ProducerId createProducer(ClientId client, int stream) {
        return new ProducerId(client.member(), client.number(), stream);
    }

    private void appendEntry(ProducerId producer) {
        chain.appendEntries(producer, chain.createEntries(1, 1));
    }

    private boolean canAppend(ProducerId producer) {
        return chain.getState().canAppend(producer, chain.issueCertificate(producer.getClientId()));
    }
}
