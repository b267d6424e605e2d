package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Leadership;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
    private TestCluster cluster = new TestCluster(4, 1);
    private TestChain chain = new TestChain(cluster, 0);
    private TestReports reports = new TestReports(cluster, chain);

    HandoverTest() {
        chain.startTerm(0);
    }

    @Test
    void firstTermGivesNoStrike() {
        assertThat(chain.getState().getHeader().summary().eligible()).isEqualTo(MemberSet.ofAll(4));
    }

    @Test
    void deposedLeaderIsSuspendedForThreeHundredWindows() {
        chain.startTerm(1);
        assertThat(chain.getState().getStanding(0))
                .isEqualTo(new Standing(100, false, false, 1, "deposed as leader: suspended for about 600 s more"));
        reports.appendWindows(299, MemberSet.EMPTY);
        assertThat(chain.getState().getStanding(0).eligible()).isFalse();
        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(chain.getState().getStanding(0).eligible()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"SHUTDOWN", "OPERATOR", "DEGRADED"})
    void voluntaryHandoverGivesNoStrike(Handover cause) {
        assertThat(chain.append(List.of(), List.of(), cause).header().handover())
                .isEqualTo(cause);
        chain.startTerm(1);
        assertThat(chain.getState().getStanding(0).strikes()).isZero();
    }

    @Test
    void rollbackStartsANewTermWithTheSameLeaderAndNoStrike() {
        reports.appendWindows(15, MemberSet.EMPTY);
        assertThat(requestRollback()).isEqualTo(Handover.ROLLBACK);

        Leadership next = chain.appendRecords(List.of()).header().leadership();

        assertThat(next.term()).isEqualTo(2);
        assertThat(next.leader()).isZero();
        assertThat(chain.getState().getStanding(0).strikes()).isZero();
    }

    @Test
    void rollbackFlagIsInvalidInTheFirstFifteenWindowsOfEachTerm() {
        for (int term = 1; term <= 3; term++) {
            reports.appendWindows(14, MemberSet.EMPTY);
            Leadership leadership = chain.getState().getHeader().leadership();
            Block block = chain.buildBlock(leadership, List.of(), List.of(), Handover.ROLLBACK);
            assertThat(block.header().handover()).isEqualTo(Handover.NONE);
            Block forged = chain.signBlock(
                    leadership, new Draft(block.payload(), block.header().summary(), Handover.ROLLBACK));
            assertThatThrownBy(() -> chain.appendBlock(forged)).hasMessageContaining("expected NONE");

            reports.appendWindows(1, MemberSet.EMPTY);
            assertThat(requestRollback()).isEqualTo(Handover.ROLLBACK);
            chain.startTerm(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 3"})
    void onlyTheSameLeaderKeepsTheTurnaroundScoreAfterARollback(int nextLeader, int expectedWindowCount) {
        reports.spendComplaints(MemberSet.ofAll(4));
        reports.appendWindows(15, MemberSet.EMPTY);
        chain.appendRecords(signSlowWindow());
        chain.appendRecords(signSlowWindow());
        assertThat(requestRollback()).isEqualTo(Handover.ROLLBACK);

        chain.startTerm(nextLeader);

        assertThat(countWindowsUntilHandover(this::signSlowWindow)).isEqualTo(expectedWindowCount);
    }

    @Test
    void rollbackDoesNotExtendTheGracePeriodOfAnIneligibleLeader() {
        chain.startTerm(0);
        reports.appendWindows(20, MemberSet.EMPTY);
        assertThat(requestRollback()).isEqualTo(Handover.ROLLBACK);

        chain.startTerm(0);

        assertThat(countWindowsUntilHandover(() -> reports.signWindow(_ -> MemberSet.EMPTY)))
                .isEqualTo(10);
    }

    @Test
    void leaderBelowTheGateCannotOmitOrReplaceTheFlag() {
        reports.appendWindows(2, MemberSet.of(0));
        Leadership leadership = chain.getState().getHeader().leadership();
        Block block =
                chain.buildBlock(leadership, reports.signWindow(_ -> MemberSet.of(0)), List.of(), Handover.OPERATOR);
        assertThat(block.header().handover()).isEqualTo(Handover.VERDICT);
        for (Handover flag : List.of(Handover.NONE, Handover.OPERATOR)) {
            Block forged = chain.signBlock(
                    leadership, new Draft(block.payload(), block.header().summary(), flag));
            assertThatThrownBy(() -> chain.appendBlock(forged)).hasMessageContaining("expected VERDICT");
        }
    }

    @Test
    void slowReportsAboutAnEarlierTermDoNotCountAgainstTheSuccessor() {
        for (int window = 0; window < 5; window++) {
            List<Report> stale = signSlowWindow();
            chain.append(List.of(), List.of(), Handover.OPERATOR);
            chain.startTerm(0);
            assertThat(chain.appendRecords(stale).header().handover()).isEqualTo(Handover.NONE);
            assertThat(chain.getState().getContents().reputation().policy().turnaround())
                    .isEqualTo(Score.INITIAL);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void spacingDoublesWhileEveryLeaderIsSlowAndResetsAfterAHealthyPeriod(int ledgerVersion) {
        cluster = TestCluster.createAtLedgerVersion(ledgerVersion, 4, 1);
        chain = new TestChain(cluster, 0);
        reports = new TestReports(cluster, chain);
        chain.startTerm(0);
        // A slow report of a member with a budget would end the term at once.
        MemberSet complainants =
                chain.getState().isActive(LedgerRule.COMPLAINTS) ? MemberSet.ofAll(4) : MemberSet.EMPTY;
        reports.spendComplaints(complainants);
        List<Integer> termLengths = Stream.generate(() -> countWindowsUntilHandover(this::signSlowWindow))
                .limit(7)
                .toList();
        assertThat(termLengths).containsExactly(3, 30, 60, 120, 240, 480, 480);

        reports.appendWindows(960, MemberSet.EMPTY);
        reports.spendComplaints(complainants);
        assertThat(countWindowsUntilHandover(this::signSlowWindow)).isEqualTo(3);
        assertThat(countWindowsUntilHandover(this::signSlowWindow)).isEqualTo(30);
    }

    @Test
    void spacingAlsoAppliesWhenLeadingMakesEveryMemberLag() {
        Supplier<List<Report>> signLaggingWindow = () -> reports.signWindow(
                _ -> MemberSet.of(chain.getState().getHeader().leader()));
        assertThat(Stream.generate(() -> countWindowsUntilHandover(signLaggingWindow))
                        .limit(4))
                .containsExactly(3, 30, 60, 120);
    }

    @Test
    void leaderThatIsIneligibleWhenElectedHandsOverOnlyAfterAGracePeriod() {
        assertThat(chain.startTerm(0).header().handover()).isEqualTo(Handover.NONE);
        assertThat(chain.getState().getStanding(0).eligible()).isFalse();
        assertThat(countWindowsUntilHandover(() -> reports.signWindow(_ -> MemberSet.EMPTY)))
                .isEqualTo(30);
    }

    @Test
    void eligibleLeaderStaysAfterEveryMemberWasDeposed() {
        for (int leader : List.of(1, 2, 3, 0, 1)) {
            chain.startTerm(leader);
        }
        assertThat(chain.getState().getStanding(1).eligible()).isTrue();
        long term = chain.getState().getHeader().term();
        reports.appendWindows(700, MemberSet.EMPTY);
        assertThat(chain.getState().getHeader().term()).isEqualTo(term);
    }

    @Test
    void bannedLeaderHandsOverWithoutSpacing() {
        countWindowsUntilHandover(this::signSlowWindow);
        int leader = chain.getState().getHeader().leader();
        assertThat(chain.appendRecords(List.of(chain.createEvidence(leader)))
                        .header()
                        .handover())
                .isEqualTo(Handover.VERDICT);
        assertThat(chain.startTerm(leader).header().handover()).isEqualTo(Handover.VERDICT);
    }

    @Test
    void noHandoverIsForcedWhenAllMembersAreBanned() {
        Block block = chain.appendRecords(
                IntStream.range(0, 4).mapToObj(chain::createEvidence).toList());
        assertThat(block.header().summary().banned().size()).isEqualTo(4);
        assertThat(block.header().handover()).isEqualTo(Handover.NONE);
    }

    private Handover requestRollback() {
        return chain.append(List.of(), List.of(), Handover.ROLLBACK).header().handover();
    }

    private List<Report> signSlowWindow() {
        return IntStream.range(0, 4)
                .mapToObj(member -> reports.sign(member, MemberSet.EMPTY, true, reports.getClockMillis()))
                .toList();
    }

    /** Appends windows until a verdict ends the term, then lets the ring's next candidate start a term. */
    private int countWindowsUntilHandover(Supplier<List<Report>> signWindow) {
        int windowCount = 1;
        while (chain.appendRecords(signWindow.get()).header().handover() != Handover.VERDICT) {
            assertThat(++windowCount).isLessThan(1000);
        }
        chain.appendRecords(List.of());
        return windowCount;
    }
}
