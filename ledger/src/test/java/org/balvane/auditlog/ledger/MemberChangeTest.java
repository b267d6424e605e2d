package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Member;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Readiness;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.format.VerificationException;
import org.junit.jupiter.api.Test;

final class MemberChangeTest {
    private final TestCluster cluster = new TestCluster(7, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final TestReports reports = new TestReports(cluster, chain);

    @Test
    void changeActivatesOnlyAfterItIsPendingAndEveryLearnerIsReady() {
        reports.appendWindows(1, MemberSet.EMPTY);
        SignedConfiguration successor = chain.signMemberChange(2, MemberSet.of(0));
        assertThat(chain.getState().findViolation(successor)).contains("is not pending");

        chain.appendRecords(List.of(chain.getState().createSuccessorRecord(successor)));
        chain.appendRecords(List.of(chain.signReadiness(7)));
        assertThat(chain.getState().getLearners()).isEqualTo(MemberSet.of(7, 8));
        assertThat(chain.getState().findViolation(successor)).contains("members [8] have not caught up");

        chain.appendRecords(List.of(chain.signReadiness(8)));
        assertThat(chain.getState().findViolation(successor)).isNull();
        assertThat(chain.appendRecords(List.of(successor)).header().handover()).isEqualTo(Handover.CONFIGURATION);
        assertThat(chain.getState().getHeader().summary().eligible())
                .isEqualTo(MemberSet.ofAll(9).without(0));
        assertThat(chain.getState().getPendingConfiguration()).isNull();
    }

    @Test
    void readinessExpiresWithItsWindow() {
        SignedConfiguration successor = announceChange(1, MemberSet.EMPTY);
        Readiness readiness = chain.signReadiness(7);
        chain.appendRecords(List.of(readiness));
        assertThat(chain.getState().findViolation(readiness)).contains("already reported");

        reports.appendWindows(3, MemberSet.EMPTY);

        assertThat(chain.getState().findViolation(successor)).contains("have not caught up");
        assertThat(chain.getState().findViolation(readiness)).contains("the open window is");
    }

    @Test
    void onlyALearnerStatesReadinessWithItsOwnKey() {
        assertThat(chain.getState().findViolation(chain.signReadiness(1))).contains("no configuration is pending");
        announceChange(1, MemberSet.EMPTY);

        assertThat(chain.getState().findViolation(chain.signReadiness(1))).contains("no learner");
        assertThat(chain.getState().isAuthentic(chain.signReadiness(7))).isTrue();
        assertThat(chain.getState().isAuthentic(Readiness.sign(chain.getOrigin(), 7, 1, 0, cluster.signingKeys.get(1))))
                .isFalse();
    }

    @Test
    void removalWaitsForAQuorumOfTheRemainingVoters() {
        SignedConfiguration successor = announceChange(0, MemberSet.of(0, 1, 2));
        appendReports(0, 1, 2, 3, 4);
        assertThat(chain.getState().findViolation(successor)).contains("only [3, 4] have reported");
        assertThat(chain.getState().getStanding(0).reason()).contains("leaving, but of the next voters, only [3, 4]");

        appendReports(5);

        assertThat(chain.getState().findViolation(successor)).isNull();
    }

    @Test
    void absentLearnerBlocksTheChangeOnlyUntilTheTimeout() {
        SignedConfiguration successor = announceChange(1, MemberSet.EMPTY);
        appendReports(0, 1, 2, 3, 4, 5);
        ScoringWindows windows = chain.getState().getContents().reputation().windows();
        long oldWindow = windows.openWindow() - PendingChange.LEARNER_TIMEOUT_WINDOW_COUNT;

        assertThat(PendingChange.create(successor, oldWindow + 1).findDelay(cluster.chain.getNewest(), windows))
                .contains("have not caught up");
        assertThat(PendingChange.create(successor, oldWindow).findDelay(cluster.chain.getNewest(), windows))
                .isNull();
    }

    @Test
    @ExpectedFailure(message = "the later successor")
    void quorumCanSupersedeAPendingChange() {
        SignedConfiguration pending = announceChange(1, MemberSet.EMPTY);
        TestChain activated = new TestChain(cluster, 0);
        chain.getBlocks().forEach(activated::appendBlock);
        new TestReports(cluster, activated).appendWindows(1, MemberSet.EMPTY);
        activated.appendRecords(List.of(activated.signReadiness(7)));
        activated.appendRecords(List.of(pending));
        SignedConfiguration cancellation = activated.signMemberChange(0, MemberSet.of(7));

        assertThat(List.of(cancellation, new PendingConfiguration(cancellation)))
                .as("a record with the later successor")
                .anyMatch(chain.getState()::isAdmissible);
    }

    @Test
    @ExpectedFailure(message = "the newcomer's client")
    void newcomerInheritsNoRevokedClientNumber() {
        ClientId client = new ClientId(3, 0);
        chain.appendRecords(List.of(chain.signRevocation(client)));
        List<Member> members = new ArrayList<>(cluster.chain.getNewest().members());
        members.set(3, cluster.createMember(cluster.chain.getNewest().shardCount()));

        chain.activateConfiguration(members, List.of());

        assertThat(chain.getState().isRevokedByMember(client))
                .as("the newcomer's client is revoked")
                .isFalse();
    }

    @Test
    @ExpectedFailure(message = "a bundle from before the recovery")
    void bundleThatARecoveryHasLostCannotBeReplayed() {
        chain.appendEntries(1, 10);
        Bundle lost = chain.signBundle(new ProducerId(0, 0, 0), chain.createEntries(1, 10));

        chain.appendRecords(List.of(chain.signRecovery(chain.getHeight())));

        assertThatThrownBy(
                        () -> chain.append(List.of(), List.of(lost), Handover.NONE),
                        "a bundle from before the recovery")
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void pendingChangeExcludesEveryOtherSuccessor() {
        SignedConfiguration rival =
                chain.signConfiguration(cluster.chain.getNewest().members(), List.of(new ClientId(0, 1)));
        assertThat(chain.getState().findViolation(new PendingConfiguration(rival)))
                .contains("changes no voter");
        announceChange(0, MemberSet.of(6));

        assertThat(chain.getState().findViolation(rival)).contains("another configuration");
        assertThat(chain.getState().findViolation(new PendingConfiguration(chain.signMemberChange(0, MemberSet.of(5)))))
                .contains("pending already");
    }

    @Test
    void activationEndsTheClientsOfARetiredMemberAndAdmitsThoseOfANewcomer() {
        chain.appendEntries(1, 10);
        SignedConfiguration successor = announceChange(1, MemberSet.of(0));
        assertThat(chain.getState().isAdmissible(chain.issueCertificate(new ClientId(7, 0))))
                .isFalse();
        activateChange(successor);

        chain.appendEntries(new ProducerId(7, 0, 0), chain.createEntries(1, 10));

        assertThat(chain.getState().getHeader().treeSize()).isEqualTo(2);
        assertThat(chain.getState().hasCredentialEnded(new ProducerId(0, 0, 0))).isTrue();
        assertThat(chain.getState().isAdmissible(chain.issueCertificate(new ClientId(0, 1))))
                .isFalse();
    }

    @Test
    void windowClosesWithTheNewQuorumAndWithoutEarlierReports() {
        SignedConfiguration successor = announceChange(0, MemberSet.of(0, 1, 2));
        appendReports(3, 4, 5, 6);
        chain.appendRecords(List.of(successor));

        appendReports(3, 4);
        assertThat(reports.getOpenWindow()).isZero();
        appendReports(5);
        assertThat(reports.getOpenWindow()).isOne();
    }

    @Test
    void snapshotsRestoreAPendingAndAnActivatedChange() throws VerificationException {
        activateChange(announceChange(2, MemberSet.of(3)));
        reports.appendWindows(1, MemberSet.EMPTY);

        for (long height = 1; height <= chain.getHeight(); height++) {
            LedgerState restored = LedgerState.restore(cluster.chain, 0, chain.createSnapshot(height));
            assertThat(restored.encodeContents())
                    .isEqualTo(chain.getState(height).encodeContents());
            assertThat(restored.getLearners()).isEqualTo(chain.getState(height).getLearners());
        }
    }

    @Test
    void ledgerVersion3HasFixedVoters() {
        TestChain previous = new TestChain(TestCluster.createAtLedgerVersion(3, 4, 1), 0);
        SignedConfiguration successor = previous.signMemberChange(1, MemberSet.EMPTY);

        assertThat(previous.getState().isAdmissible(successor)).isFalse();
        assertThat(previous.getState().findViolation(new PendingConfiguration(successor)))
                .contains("fixed voters");
    }

    private SignedConfiguration announceChange(int addedCount, MemberSet removed) {
        SignedConfiguration successor = chain.signMemberChange(addedCount, removed);
        chain.appendRecords(List.of(new PendingConfiguration(successor)));
        return successor;
    }

    private void activateChange(SignedConfiguration successor) {
        reports.appendWindows(1, MemberSet.EMPTY);
        chain.getState().getLearners().forEach(learner -> chain.appendRecords(List.of(chain.signReadiness(learner))));
        chain.appendRecords(List.of(successor));
    }

    private void appendReports(int... observers) {
        chain.appendRecords(Arrays.stream(observers)
                .mapToObj(observer -> reports.sign(observer, MemberSet.EMPTY, false, reports.getClockMillis()))
                .toList());
    }
}
