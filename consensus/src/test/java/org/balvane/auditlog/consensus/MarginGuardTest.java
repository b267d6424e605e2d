package org.balvane.auditlog.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.message.RecoveryReply;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.TermAnnouncement;
import org.balvane.auditlog.consensus.message.TermProof;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Election;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.RetainedHeaders;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.UpgradeConsent;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.HistoryPolicy;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.ledger.TestCertificates;
import org.balvane.auditlog.ledger.TestChain;
import org.balvane.auditlog.ledger.TestReports;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member 3 of four is being replaced by a newcomer that has stayed away for over 7 days, so three holders of four would remain. */
class MarginGuardTest {
    private static final long EIGHT_DAY_WINDOW_COUNT = 8 * 24 * 3600 * 1000L / LedgerState.WINDOW_MILLIS;

    private final TestCluster cluster = new TestCluster(4, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final List<Message> sent = new ArrayList<>();
    private final ManualHost host = new ManualHost((_, message) -> sent.add(message));
    private Replica replica;
    private SignedConfiguration change;
    private Block activation;

    @BeforeEach
    void startReplicaWithAnOverdueChange() throws VerificationException {
        TestCertificates certificates = new TestCertificates(cluster, chain);
        TestReports reports = new TestReports(cluster, chain);
        chain.appendRecords(List.of(chain.signSettings(new HistoryPolicy(4000, 1 << 20).toSettings())));
        chain.appendEntries(5, 20);
        Custody custody = certificates.createCustody(chain.getHeight());
        reports.appendWindows(1, MemberSet.EMPTY);
        chain.appendRecords(List.of(certificates.signCustody(custody, 4)));
        change = chain.signMemberChange(1, MemberSet.of(3));
        chain.appendRecords(List.of(new PendingConfiguration(change)));
        chain.appendRecords(List.of(reports.sign(0, MemberSet.EMPTY, false, reports.getClockMillis())));
        chain.appendRecords(List.of(reports.sign(1, MemberSet.EMPTY, false, reports.getClockMillis())));
        chain.appendRecords(List.of(reports.sign(2, MemberSet.EMPTY, false, reports.getClockMillis())));
        certificates.appendClaims(0, 1, 2);
        chain.skipWindows(EIGHT_DAY_WINDOW_COUNT);
        LedgerState overdue = chain.getState();
        assertThat(overdue.findViolation(change)).isNull();

        Election election = chain.createElection(1, 1);
        activation = chain.buildBlock(
                election.candidacy().toLeadership(chain.getHeight() + 1),
                List.of(election, change),
                List.of(),
                Handover.NONE);
        replica = new Replica(
                new ReplicaConfig(
                        cluster.chain,
                        0,
                        0,
                        List.of(cluster.signingKeys.getFirst()),
                        1,
                        Tuning.DEFAULT,
                        () -> UpgradeConsent.NONE),
                host,
                host,
                host,
                new StoredState(
                        true,
                        Bytes.EMPTY,
                        overdue.toSnapshot(cluster.certify(overdue.getHeader()).signatures()),
                        List.of(),
                        null,
                        RetainedHeaders.EMPTY));
        replica.start();
        for (int peer = 1; peer < 4; peer++) {
            replica.onMessage(
                    peer,
                    new RecoveryReply(
                            1,
                            true,
                            new Status(1, 1, 0, false, 0, 0),
                            null,
                            null,
                            cluster.certify(overdue.getHeader()),
                            null));
        }
        host.runFor(100);
        replica.onMessage(1, new TermAnnouncement(new TermProof.Elected(election)));
    }

    @Test
    void activationBelowTheMarginGetsNoVoteUntilTheNextChangeIsSigned() {
        replica.submitRecord(change);
        replica.onMessage(1, new Proposal(activation.signedHeader(), activation.encodedPayload()));
        host.runFor(100);
        assertThat(sent).noneMatch(message -> message instanceof Prepare || message.equals(new RecordOffer(change)));

        chain.appendBlock(activation);
        SignedConfiguration next = chain.signMemberChange(1, MemberSet.of(4));
        replica.submitRecord(next);
        host.runFor(100);

        assertThat(sent).contains(new RecordOffer(next)).anyMatch(Prepare.class::isInstance);
    }

    @Test
    void nodeFollowsMoreThanFPeersThatHoldTheActivation() {
        replica.onMessage(1, new Proposal(activation.signedHeader(), activation.encodedPayload()));
        BlockId id = activation.header().computeId();
        for (int peer : List.of(1, 2)) {
            host.runFor(100);
            assertThat(sent).noneMatch(Prepare.class::isInstance);
            replica.onMessage(
                    peer, new Prepare(id, cluster.signingKeys.get(peer).sign(id.getPrepareMessage(chain.getOrigin()))));
        }
        host.runFor(100);

        assertThat(sent).anyMatch(Prepare.class::isInstance);
    }
}
