package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedCheckpoint;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Ed25519;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;

class ConfigurationChangeTest {
    private static final ProducerId PRODUCER = new ProducerId(2, 7, 0);
    private static final ClientId CLIENT = PRODUCER.getClientId();

    private final TestCluster cluster = new TestCluster(4, 2);
    private final TestChain chain = new TestChain(cluster, 0);
    private final List<Member> members = cluster.chain.getNewest().members();

    ConfigurationChangeTest() {
        chain.startTerm(0);
        chain.appendEntries(PRODUCER, chain.createEntries(2, 10));
    }

    @Test
    void configurationIsTheLastContentOfItsEpoch() {
        Leadership leadership = chain.getState().getHeader().leadership();
        BlockBuilder builder = new BlockBuilder(chain.getState(), leadership);
        assertThat(builder.tryAdd(chain.signConfiguration(members, List.of()))).isTrue();
        assertThat(builder.tryAdd(chain.createEvidence(1))).isFalse();
        assertThat(builder.tryAdd(chain.signBundle(PRODUCER, chain.createEntries(1, 10))))
                .isFalse();
        assertThat(chain.appendBlock(chain.signBlock(leadership, builder.build(Handover.OPERATOR)))
                        .header()
                        .handover())
                .isEqualTo(Handover.CONFIGURATION);
        assertThat(chain.getState().isEpochClosed()).isTrue();

        assertThat(chain.startTerm(1).header().epoch()).isEqualTo(1);
        assertThat(chain.getState().isEpochClosed()).isFalse();
        assertThat(chain.getState().getStanding(0).strikes()).isZero();
    }

    @Test
    void configurationWithoutAQuorumOrAlreadyActivatedIsRejected() {
        SignedConfiguration signed = chain.signConfiguration(members, List.of());
        SignedConfiguration unsigned = new SignedConfiguration(signed.configuration(), MemberSignatures.EMPTY);
        assertThat(chain.getState().isAuthentic(unsigned)).isFalse();
        assertThat(new BlockBuilder(
                                chain.getState(), chain.getState().getHeader().leadership())
                        .tryAdd(unsigned))
                .isFalse();
        chain.appendRecords(List.of(signed));
        assertThat(chain.getState().isAdmissible(signed)).isFalse();
    }

    @Test
    void carrierHoldsOnlyItsElectionAndHasOnlyCarriersAsChildren() {
        LedgerSummary summary =
                chain.activateConfiguration(members, List.of()).header().summary();
        for (int leader : List.of(1, 2)) {
            Election election = chain.createElection(0, leader);
            Leadership leadership = election.candidacy().toLeadership(chain.getHeight() + 1);
            BlockBuilder builder = new BlockBuilder(chain.getState(), leadership);
            assertThat(builder.tryAdd(election)).isTrue();
            assertThat(builder.tryAdd(chain.createEvidence(3))).isFalse();
            BlockHeader carrier = chain.appendBlock(chain.signBlock(leadership, builder.build(Handover.SHUTDOWN)))
                    .header();

            assertThat(carrier.summary()).isEqualTo(summary);
            assertThat(carrier.handover()).isEqualTo(Handover.NONE);
            assertThatThrownBy(() -> chain.appendRecords(List.of())).hasMessageContaining("epoch 0 is closed");
            assertThatThrownBy(() -> chain.startTerm(3)).hasMessageContaining("epoch 1 cannot follow");
        }
    }

    @Test
    void lockOfTheOldEpochIsInvalidInAnElectionOfTheNewOne() {
        chain.activateConfiguration(members, List.of());
        Election election = chain.createElection(1, 1);
        Election mixed = new Election(
                election.candidacy(),
                election.votes(),
                chain.createElection(0, 1).highestLock());
        assertThatThrownBy(() -> chain.startTerm(mixed)).hasMessageContaining("rejected");
    }

    @Test
    void banSurvivesKeyRotationAndAcceptsEvidenceOfAnotherShardAndEpoch() {
        Evidence evidence = new TestChain(cluster, 1).createEvidence(2);
        replaceKeys("member-2", cluster.adminKeys.get(2));
        chain.appendRecords(List.of(evidence));
        replaceKeys("member-2", Ed25519.generate());
        assertThat(chain.getState().getStanding(2).banned()).isTrue();
        assertThat(chain.getState().isAdmissible(evidence)).isFalse();
    }

    @Test
    void keyRotationDoesNotResetAScore() {
        new TestReports(cluster, chain).appendWindows(3, MemberSet.of(2));
        replaceKeys("member-2", Ed25519.generate());
        assertThat(chain.getState().getStanding(2).score()).isEqualTo(25);
    }

    @Test
    void replacementStartsCleanAndIsImmuneToEvidenceAgainstItsPredecessor() {
        Evidence evidence = chain.createEvidence(2);
        chain.appendRecords(List.of(evidence));
        replaceKeys("newcomer", Ed25519.generate());
        assertThat(chain.getState().getStanding(2)).isEqualTo(new Standing(100, true, false, 0, "passes the gate"));
        assertThat(chain.getState().isAuthentic(evidence)).isTrue();
        assertThat(chain.getState().isAdmissible(evidence)).isFalse();
        assertThat(chain.getState().isAdmissible(chain.createEvidence(2))).isTrue();
    }

    @Test
    void headersOfAnHonestChainAnotherClusterOrAFutureEpochAreNoEvidence() {
        TestChain ahead = new TestChain(cluster, 1);
        ahead.activateConfiguration(members, List.of());
        assertThat(List.of(
                        new Evidence(
                                chain.getBlock(1).signedHeader(),
                                chain.getBlock(2).signedHeader()),
                        new TestChain(new TestCluster(4, 2), 0).createEvidence(0),
                        ahead.createEvidence(0)))
                .noneMatch(chain.getState()::isAdmissible)
                .noneMatch(chain.getState()::isAuthentic);
    }

    @Test
    void revokedClientCannotAppendAndKeepsItsSequence() {
        ClientCertificate certificate = chain.issueCertificate(CLIENT);
        assertThat(chain.getState().canAppend(PRODUCER, certificate)).isTrue();
        chain.activateConfiguration(members, List.of(CLIENT));
        assertThat(chain.getState().findClientKey(CLIENT)).isNull();
        assertThat(chain.getState().canAppend(PRODUCER, certificate)).isFalse();
        assertThat(chain.getState().isAdmissible(certificate)).isFalse();
        assertThat(chain.getState().getProducerState(PRODUCER).nextSequence()).isEqualTo(2);
    }

    @Test
    void onlyAdminKeyRotationRequiresNewClientCertificates() {
        ClientCertificate oldCertificate = chain.issueCertificate(CLIENT);
        replaceKeys("member-2", cluster.adminKeys.get(2));
        assertThat(chain.getState().findClientKey(CLIENT)).isEqualTo(oldCertificate.publicKey());
        replaceKeys("member-2", Ed25519.generate());
        assertThat(chain.getState().findClientKey(CLIENT)).isNull();
        assertThat(chain.getState().isAuthentic(oldCertificate)).isFalse();
        chain.appendEntries(PRODUCER, chain.createEntries(1, 10));
        assertThat(chain.getState().getProducerState(PRODUCER).nextSequence()).isEqualTo(3);
    }

    @Test
    void registeredKeyCannotBeReplacedOrUsedForAnotherClient() {
        ClientCertificate second = cluster.issueCertificate(CLIENT, Ed25519.generate());
        assertThat(chain.getState().isAdmissible(second)).isFalse();
        assertThat(chain.getState().canAppend(PRODUCER, second)).isFalse();
        assertThat(chain.getState().canAppend(new ProducerId(2, 8, 0), chain.issueCertificate(CLIENT)))
                .isFalse();
    }

    @Test
    void clientLimitAppliesPerMember() {
        for (int number = 0; number < Limits.MAX_PRODUCERS_PER_MEMBER; number++) {
            chain.appendRecords(List.of(chain.issueCertificate(new ClientId(1, number * 7919 % 1024))));
        }
        assertThat(canAppend(new ProducerId(1, 1024, 0))).isFalse();
        assertThat(IntStream.range(0, 1024)).allMatch(number -> canAppend(new ProducerId(1, number, 0)));
    }

    @Test
    void anchorForgedWithRetiredKeysDoesNotBlockLaterEpochs() {
        TestChain other = new TestChain(cluster, 1);
        Checkpoint forged = new Checkpoint(other.getOrigin(), 0, Hash.ZERO, 0, 1L << 60, Hash.ZERO);
        chain.appendRecords(
                List.of(new Anchor(new CertifiedCheckpoint(forged, cluster.sign(forged.getSignedMessage(), 3)))));
        other.activateConfiguration(members, List.of());
        other.startTerm(1);
        Anchor anchor = new Anchor(other.certify(other.getHeight()).toCertifiedCheckpoint());
        assertThat(chain.getState().isAdmissible(anchor)).isFalse();
        chain.activateConfiguration(members, List.of());
        assertThat(chain.getState().isAdmissible(anchor)).isTrue();
    }

    private boolean canAppend(ProducerId producer) {
        return chain.getState().canAppend(producer, chain.issueCertificate(producer.getClientId()));
    }

    /** Gives member 2 a new signing key, {@code name} and {@code adminKey}, and starts the next epoch. */
    private void replaceKeys(String name, Ed25519 adminKey) {
        Ed25519 signingKey = Ed25519.generate();
        List<Member> next = new ArrayList<>(members);
        next.set(
                2,
                new Member(
                        name,
                        adminKey.getPublicKey(),
                        signingKey.getPublicKey(),
                        Bytes.EMPTY,
                        members.get(2).addresses()));
        chain.activateConfiguration(next, List.of());
        cluster.adminKeys.set(2, adminKey);
        cluster.signingKeys.set(2, signingKey);
        chain.startTerm(0);
    }
}
