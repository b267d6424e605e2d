package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Attacks on the scores at n=45: members 31 to 44 lie, and member 0 leads. */
class ScoreAttackTest {
    private static final TestCluster CLUSTER = new TestCluster(45, 1);
    private static final MemberSet ALL = MemberSet.ofAll(45);
    private static final MemberSet HONEST = MemberSet.ofAll(31);
    private static final MemberSet LIARS = ALL.subtract(HONEST);
    private static final MemberSet VICTIM = MemberSet.of(5);

    private final TestChain chain = new TestChain(CLUSTER, 0);
    private final TestReports reports = new TestReports(CLUSTER, chain);

    ScoreAttackTest() {
        chain.startTerm(0);
    }

    @Test
    void laggingMemberIsExcludedAfterThreeWindowsAndReturnsAfterThirteen() {
        reports.appendWindows(2, VICTIM);
        assertThat(getStanding(5)).isEqualTo(new Standing(50, true, false, 0, "passes the gate"));
        reports.appendWindows(1, VICTIM);
        assertThat(getStanding(5))
                .isEqualTo(new Standing(25, false, false, 0, "lagging: score 25, passes again at 90"));
        reports.appendWindows(12, MemberSet.EMPTY);
        assertThat(getStanding(5).eligible()).isFalse();
        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(getStanding(5).eligible()).isTrue();
    }

    @Test
    void memberThatStopsReportingIsJudgedByItsPeers() {
        for (int window = 0; window < 3; window++) {
            chain.appendRecords(sign(HONEST.without(5).with(31), VICTIM, false));
        }
        assertThat(getSummary().eligible()).isEqualTo(ALL.without(5));
    }

    @Test
    void liarsAndEightLossyLinksCannotLowerAScoreOrDeposeTheLeader() {
        MemberSet accusers = LIARS.union(MemberSet.select(18, member -> member >= 10));
        reports.spendComplaints(accusers);
        for (int window = 0; window < 10; window++) {
            chain.appendRecords(Stream.concat(
                            sign(accusers, VICTIM.with(0), true).stream(),
                            sign(ALL.subtract(accusers), MemberSet.EMPTY, false).stream())
                    .toList());
            assertThat(chain.getState().getHeader().handover()).isEqualTo(Handover.NONE);
        }
        assertThat(getStanding(0).score()).isEqualTo(100);
        assertThat(getStanding(5).score()).isEqualTo(100);
    }

    @Test
    void liarsCannotRaiseTheScoreOfALaggingAccomplice() {
        for (int window = 0; window < 6; window++) {
            chain.appendRecords(Stream.concat(
                            sign(LIARS, MemberSet.EMPTY, false).stream(),
                            sign(HONEST, MemberSet.of(44), false).stream())
                    .toList());
        }
        assertThat(getStanding(44).score()).isZero();
    }

    @Test
    void selfRatingDoesNotCompleteAMajority() {
        reports.appendWindows(1, VICTIM);
        chain.appendRecords(sign(MemberSet.ofAll(23), MemberSet.EMPTY, false));
        assertThat(getStanding(5).score()).isEqualTo(75);
        chain.appendRecords(sign(MemberSet.of(23), MemberSet.EMPTY, false));
        assertThat(getStanding(5).score()).isEqualTo(80);
    }

    @Test
    void longGoodBehaviorEarnsNoCredit() {
        reports.appendWindows(50, MemberSet.EMPTY);
        reports.appendWindows(3, MemberSet.of(44));
        assertThat(getStanding(44).eligible()).isFalse();
    }

    @Test
    void memberThatLagsInOneOfFourWindowsIsExcluded() {
        for (int cycle = 0; cycle < 6; cycle++) {
            reports.appendWindows(1, MemberSet.of(44));
            reports.appendWindows(3, MemberSet.EMPTY);
        }
        assertThat(getStanding(44).eligible()).isFalse();
    }

    @Test
    void omittedReportsCountWhenTheyArriveUpToTwoWindowsLate() {
        MemberSet early = MemberSet.ofAll(17);
        List<Report> late = sign(HONEST.subtract(early), MemberSet.of(44), false);
        chain.appendRecords(Stream.concat(
                        sign(LIARS, MemberSet.EMPTY, false).stream(), sign(early, MemberSet.of(44), false).stream())
                .toList());
        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(getSummary().window()).isEqualTo(2);
        assertThat(getStanding(44).score()).isEqualTo(100);

        chain.appendRecords(late.subList(0, 13));
        assertThat(getStanding(44).score()).isEqualTo(75);

        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(chain.getState().isAdmissible(late.getLast())).isFalse();
    }

    @Test
    void liarsCannotAdvanceTheWindowByRepeatingOrPostdatingReports() {
        chain.appendRecords(sign(LIARS.union(MemberSet.ofAll(16)), MemberSet.EMPTY, false));
        assertThat(getSummary().window()).isZero();
        assertThat(chain.getState().isAdmissible(reports.sign(44, VICTIM, true, 1)))
                .isFalse();
        assertThat(chain.getState()
                        .isAdmissible(reports.sign(44, createObservation(0, 1, MemberSet.EMPTY, MemberSet.EMPTY))))
                .isFalse();
    }

    @Test
    void silentLiarsCannotFreezeWindowsScoresOrLogTime() {
        for (int window = 0; window < 3; window++) {
            chain.appendRecords(sign(HONEST, LIARS, false));
        }
        assertThat(getSummary().window()).isEqualTo(3);
        assertThat(getSummary().eligible()).isEqualTo(HONEST);
        assertThat(getSummary().timeMillis()).isEqualTo(TestReports.START_MILLIS + 4000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, (1L << 62) - 1})
    void lyingClocksDoNotMoveLogTime(long clockMillis) {
        chain.appendRecords(Arrays.stream(LIARS.toArray())
                .mapToObj(liar -> reports.sign(liar, MemberSet.EMPTY, false, clockMillis))
                .toList());
        chain.appendRecords(sign(HONEST, MemberSet.EMPTY, false));
        assertThat(getSummary().timeMillis()).isEqualTo(TestReports.START_MILLIS);
    }

    @Test
    void wrongClocksOnAllNodesNeitherEndASuspensionNorReverseLogTime() {
        chain.startTerm(1);
        long nextYearMillis = TestReports.START_MILLIS + 365L * 86_400_000;
        chain.appendRecords(IntStream.range(0, 31)
                .mapToObj(member -> reports.sign(member, MemberSet.EMPTY, false, nextYearMillis))
                .toList());
        reports.appendWindows(1, MemberSet.EMPTY);
        assertThat(getSummary().timeMillis()).isEqualTo(nextYearMillis);
        assertThat(getStanding(0).eligible()).isFalse();
        assertThat(getStanding(0).strikes()).isEqualTo(1);
    }

    @Test
    void gateExcludesOnlyTheFourteenWorstMembers() {
        reports.appendWindows(1, LIARS);
        reports.appendWindows(3, ALL.without(0));
        assertThat(getSummary().eligible()).isEqualTo(HONEST);
        assertThat(getStanding(5).reason()).endsWith("eligible because the exclusion limit is reached");
    }

    @Test
    void laggingAccomplicesCannotPushABannedMemberBackIn() {
        chain.appendRecords(List.of(chain.createEvidence(44)));
        reports.appendWindows(4, MemberSet.ofAll(21).without(0));
        assertThat(getSummary().eligible().size()).isEqualTo(30);
        assertThat(getStanding(44)).isEqualTo(new Standing(100, false, true, 0, "banned: signed conflicting headers"));
    }

    @Test
    void windowsInWhichPeersAreUnknownChangeNoScore() {
        reports.appendWindows(1, VICTIM);
        for (int window = 1; window < 10; window++) {
            Observation unknown = createObservation(0, window, MemberSet.EMPTY, MemberSet.EMPTY);
            chain.appendRecords(IntStream.range(0, 45)
                    .mapToObj(member -> reports.sign(member, unknown))
                    .toList());
        }
        assertThat(getStanding(5).score()).isEqualTo(75);
        assertThat(getSummary().eligible()).isEqualTo(ALL);
    }

    @Test
    void malformedReportsAreInadmissible() {
        Observation valid = createObservation(0, 0, VICTIM, MemberSet.EMPTY);
        assertThat(chain.getState().isAdmissible(reports.sign(44, valid))).isTrue();
        assertThat(List.of(
                        reports.sign(44, createObservation(0, 0, VICTIM, VICTIM)),
                        reports.sign(44, createObservation(0, 0, MemberSet.EMPTY, MemberSet.of(45))),
                        reports.sign(44, createObservation(1, 0, VICTIM, MemberSet.EMPTY)),
                        new Report(45, valid, reports.sign(44, valid).signature())))
                .noneMatch(chain.getState()::isAdmissible);
    }

    private static Observation createObservation(int epoch, long window, MemberSet fresh, MemberSet lagging) {
        return new Observation(epoch, window, TestReports.START_MILLIS, fresh, lagging, 1, false, false);
    }

    private List<Report> sign(MemberSet observers, MemberSet lagging, boolean leaderSlow) {
        return Arrays.stream(observers.toArray())
                .mapToObj(observer -> reports.sign(observer, lagging, leaderSlow, reports.getClockMillis()))
                .toList();
    }

    private Standing getStanding(int member) {
        return chain.getState().getStanding(member);
    }

    private LedgerSummary getSummary() {
        return chain.getState().getHeader().summary();
    }
}
