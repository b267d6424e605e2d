package org.balvane.auditlog.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Payload;
import org.balvane.auditlog.format.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five sites of three members, so f is 4. Member m is at site m % 5, and site 2 is the central one. */
final class CentralityTest {
    private static final int MEMBER_COUNT = 15;
    private static final int CYCLE_LENGTH = 9;
    private static final int CENTRAL_SITE = 2;
    private static final int[][] SITE_ROUND_TRIPS_MILLIS = {
        {20, 30, 40, 55, 70}, {30, 20, 30, 45, 60}, {40, 30, 20, 30, 50}, {55, 45, 30, 20, 35}, {70, 60, 50, 35, 20}
    };

    private final TestCluster cluster = TestCluster.createAtLedgerVersion(3, MEMBER_COUNT, 1);
    private final TestChain chain = new TestChain(cluster, 0);
    private final TestReports reports = new TestReports(cluster, chain);
    private final LeaderRing ring = new LeaderRing(chain.getOrigin(), MemberSet.ofAll(MEMBER_COUNT));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 4})
    void remoteLeaderHandsOverToTheNextCentralMemberOfTheRing(int leader) {
        chain.startTerm(leader);
        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT - 1, CentralityTest::getTrueRoundTripMillis);
        assertThat(chain.getState().findCentralSuccessor()).isEqualTo(-1);
        appendWindows(1, CentralityTest::getTrueRoundTripMillis);
        int expectedSuccessor = listCandidates(MEMBER_COUNT).stream()
                .filter(member -> member % 5 == CENTRAL_SITE)
                .findFirst()
                .orElseThrow();

        assertThat(appendHandover(Handover.REMOTE)).isEqualTo(Handover.REMOTE);

        assertThat(listCandidates(1)).containsExactly(expectedSuccessor);
        assertThat(listCandidates(2 * MEMBER_COUNT))
                .containsAll(IntStream.range(0, MEMBER_COUNT).boxed().toList());
        assertThat(IntStream.range(0, MEMBER_COUNT))
                .allMatch(member -> chain.getState().getStanding(member).eligible());
        chain.appendRecords(List.of());
        assertThat(getHeader().summary().eligible()).isEqualTo(MemberSet.ofAll(MEMBER_COUNT));
        assertThat(chain.getState().getStanding(leader).strikes()).isZero();
    }

    @Test
    void flagIsInvalidForACentralLeader() {
        chain.startTerm(CENTRAL_SITE);
        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT, CentralityTest::getTrueRoundTripMillis);

        assertThatThrownBy(this::appendUnfilteredRemoteHandover)
                .hasMessageContaining("the handover flag is REMOTE; expected NONE");
        assertThat(appendHandover(Handover.REMOTE)).isEqualTo(Handover.NONE);
    }

    @Test
    void leaderCannotChooseAnotherSuccessor() {
        chain.startTerm(0);
        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT, CentralityTest::getTrueRoundTripMillis);

        assertThatThrownBy(this::appendUnfilteredRemoteHandover).hasMessageContaining("the summary is");
    }

    @Test
    void noLeaderIsRemoteOnAUniformNetworkWhateverFMembersReport() {
        chain.startTerm(0);

        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT, falsify(MemberSet.of(1, 2, 3, 4), (_, _) -> 50));

        assertThat(chain.getState().findCentralSuccessor()).isEqualTo(-1);
    }

    @Test
    void settledLeaderIsNeverRemote() {
        chain.startTerm(CENTRAL_SITE);
        appendWindows(
                Centrality.MEASUREMENT_WINDOW_COUNT + Centrality.EVALUATION_WINDOW_COUNT,
                CentralityTest::getTrueRoundTripMillis);

        appendWindows(2, (_, member) -> member == CENTRAL_SITE ? 255 : 0);

        assertThat(chain.getState().findCentralSuccessor()).isEqualTo(-1);
    }

    @Test
    void halfOfFMembersWithForgedRoundTripsCannotMakeACentralLeaderRemote() {
        chain.startTerm(CENTRAL_SITE);

        appendWindows(
                Centrality.MEASUREMENT_WINDOW_COUNT,
                (observer, member) -> member < 2 ? 0 : getTrueRoundTripMillis(observer, member));

        assertThat(chain.getState().findCentralSuccessor()).isEqualTo(-1);
    }

    @Test
    void faultyMembersThatAppearCentralGetOneTurnEachAtGrowingIntervals() {
        MemberSet faulty = MemberSet.of(0, 4, 5, 9);
        IntBinaryOperator forged = falsify(
                faulty, (observer, member) -> faulty.contains(member) ? 0 : getTrueRoundTripMillis(observer, member));
        List<Integer> successors = new ArrayList<>();
        List<Long> handoverWindows = new ArrayList<>();

        // Each successor stalls before its election, and the same honest member is elected instead.
        for (int turn = 0; turn <= faulty.size(); turn++) {
            chain.startTerm(10);
            for (int count = 0;
                    count < Backoff.MAX_SPACING_WINDOW_COUNT && chain.getState().findCentralSuccessor() < 0;
                    count++) {
                appendWindows(1, forged);
            }
            handoverWindows.add(reports.getOpenWindow());
            successors.add(chain.getState().findCentralSuccessor());
            appendHandover(Handover.REMOTE);
        }

        assertThat(successors.subList(0, faulty.size())).containsExactlyInAnyOrder(0, 4, 5, 9);
        assertThat(successors.getLast() % 5).isEqualTo(CENTRAL_SITE);
        assertThat(handoverWindows).containsExactly(5L, 35L, 95L, 215L, 455L);
    }

    @Test
    void turnsAreRenewedOnlyAfterACycleOfDistinctMembers() {
        Centrality centrality = Centrality.createInitial(MEMBER_COUNT, 0);
        for (int member = 0; member < CYCLE_LENGTH; member++) {
            centrality = centrality.withSettled(member, 4);
        }
        assertThat(IntStream.range(0, MEMBER_COUNT).filter(centrality::isSettled))
                .hasSize(CYCLE_LENGTH);

        centrality = centrality.withSettled(CYCLE_LENGTH, 4);

        assertThat(IntStream.range(0, MEMBER_COUNT).filter(centrality::isSettled))
                .containsExactly(CYCLE_LENGTH);
    }

    @Test
    void ineligibleCentralMembersAreNotSuccessors() {
        chain.startTerm(0);
        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT, CentralityTest::getTrueRoundTripMillis);

        reports.appendWindows(3, MemberSet.of(2, 7, 12));

        assertThat(chain.getState().findCentralSuccessor() % 5).isIn(1, 3);
    }

    @Test
    void everySnapshotOfAnUpgradedLogReplaysTheNextBlock() throws Exception {
        TestCluster oldCluster = TestCluster.createAtLedgerVersion1(4, 1);
        TestChain oldChain = new TestChain(oldCluster, 0);
        TestReports oldReports = new TestReports(oldCluster, oldChain);
        oldChain.startTerm(0);
        for (int version = 2; version <= 3; version++) {
            oldReports.appendWindows(3, MemberSet.EMPTY);
            assertThat(oldChain.getState().findViolation(oldReports.signRoundTrips(0, 4, _ -> 1)))
                    .contains("4 round trips; expected 0");
            oldChain.appendRecords(List.of(oldChain.signUpgrade(version)));
        }
        assertThat(oldChain.getState().findViolation(oldReports.signRoundTrips(0, 5, _ -> 1)))
                .contains("5 round trips; expected 4");
        for (int count = 0; count < Centrality.MEASUREMENT_WINDOW_COUNT; count++) {
            assertThat(oldChain.getState().findCentralSuccessor()).isEqualTo(-1);
            oldChain.appendRecords(IntStream.range(0, 4)
                    .mapToObj(observer -> oldReports.signRoundTrips(observer, 4, member -> member == 2 ? 20 : 70))
                    .toList());
        }
        oldChain.append(List.of(), List.of(), Handover.REMOTE);
        assertThat(oldChain.appendEntries(1, 1).header().leader()).isEqualTo(2);

        for (long height = 1; height < oldChain.getHeight(); height++) {
            Block next = oldChain.getBlock(height + 1);
            assertThat(LedgerState.restore(oldCluster.chain, 0, oldChain.createSnapshot(height))
                            .apply(next, Validation.FULL)
                            .getHeader())
                    .isEqualTo(next.header());
        }
    }

    @Test
    void version4RejectsRoundTripsAndTheFlagRemoteFromItsActivationOn() {
        chain.startTerm(0);
        appendWindows(Centrality.MEASUREMENT_WINDOW_COUNT, CentralityTest::getTrueRoundTripMillis);
        assertThat(chain.getState().findCentralSuccessor()).isNotNegative();

        Block activation = chain.append(List.of(chain.signUpgrade(4)), List.of(), Handover.REMOTE);

        assertThat(activation.header().handover()).isEqualTo(Handover.NONE);
        assertThat(chain.getState().findViolation(reports.signRoundTrips(0, MEMBER_COUNT, _ -> 1)))
                .contains("15 round trips; expected 0");
        assertThatThrownBy(this::appendUnfilteredRemoteHandover).hasMessageContaining("handover flag is REMOTE");
    }

    private static int getTrueRoundTripMillis(int observer, int member) {
        return SITE_ROUND_TRIPS_MILLIS[observer % 5][member % 5];
    }

    /** The {@code faulty} members report each other as near and the others as far. */
    private static IntBinaryOperator falsify(MemberSet faulty, IntBinaryOperator measured) {
        return (observer, member) ->
                !faulty.contains(observer) ? measured.applyAsInt(observer, member) : faulty.contains(member) ? 0 : 255;
    }

    private void appendWindows(int windowCount, IntBinaryOperator getRoundTripMillis) {
        for (int count = 0; count < windowCount; count++) {
            chain.appendRecords(IntStream.range(0, MEMBER_COUNT)
                    .mapToObj(observer -> reports.signRoundTrips(
                            observer, MEMBER_COUNT, member -> getRoundTripMillis.applyAsInt(observer, member)))
                    .toList());
        }
    }

    private Handover appendHandover(Handover requested) {
        return chain.append(List.of(), List.of(), requested).header().handover();
    }

    private void appendUnfilteredRemoteHandover() {
        chain.appendBlock(chain.signBlock(
                getHeader().leadership(), new Draft(Payload.EMPTY, getHeader().summary(), Handover.REMOTE)));
    }

    private List<Integer> listCandidates(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(offset -> ring.getCandidate(getHeader(), getHeader().term() + offset))
                .toList();
    }

    private BlockHeader getHeader() {
        return chain.getState().getHeader();
    }
}
