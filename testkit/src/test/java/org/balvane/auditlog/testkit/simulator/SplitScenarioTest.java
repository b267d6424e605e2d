package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P7 and P8 with 45 members on the wide-area network, which loses 2% of the messages. */
class SplitScenarioTest {
    @Test
    void quorumResumesWhenTheLeaderAndTheNextCandidatesAreCutOff() {
        Scenario scenario = Scenario.start(45);
        MemberSet minority = scenario.shard.getNextCandidates(13).with(scenario.shard.getLeader());

        scenario.network.isolate(minority);

        long outageMillis = scenario.waitForReceipt();
        Scenario.printMeasurement("31/14 split, leader and next 13 candidates cut off, ms", outageMillis);
        assertThat(outageMillis).isLessThan(10_000);
        assertRefusal(scenario, minority.toArray()[0]);
        scenario.simulation.healAndVerify();
    }

    @Test
    void quorumResumesWhenTheLeaderHandsOverToFourteenUnreachableCandidates() {
        Scenario scenario = Scenario.start(45);
        long term = scenario.getTerm();
        scenario.network.isolate(scenario.shard.getNextCandidates(14));

        scenario.handOver();

        long outageMillis = scenario.waitUntil(() -> scenario.getTerm() > term && scenario.shard.hasNewReceipt());
        Scenario.printMeasurement("31/14 split, handover to the next 14 candidates, ms", outageMillis);
        assertThat(outageMillis).isLessThan(10_000);
    }

    @Test
    void leaderKeepsItsTermWithExactlyAQuorum() {
        Scenario scenario = Scenario.start(45);

        scenario.network.isolate(scenario.getFollowers(14));

        scenario.assertStableFor(15_000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 22})
    void bothSidesRefuseWithoutAQuorumAndResumeAfterHealing(int smallerSideSize) {
        Scenario scenario = Scenario.start(45);
        MemberSet side = scenario.getFollowers(smallerSideSize);
        scenario.network.isolate(side);

        scenario.assertStableFor(5000);
        assertThat(scenario.shard.hasNewReceipt()).isFalse();
        assertRefusal(scenario, side.toArray()[0]);
        assertRefusal(scenario, scenario.shard.getLeader());

        scenario.network.heal();
        long outageMillis = scenario.waitForReceipt();
        Scenario.printMeasurement(
                (45 - smallerSideSize) + "/" + smallerSideSize + " split, after healing, ms", outageMillis);
        assertThat(outageMillis).isLessThan(10_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"STALL_BEFORE_ELECTION", "STALL_AFTER_ELECTION", "STALL_AFTER_TERM_START"})
    void quorumResumesWithin10SecondsPastFourteenCandidatesThatStall(Lie lie) {
        assertThat(measureStall(lie)).isLessThan(10_000);
    }

    @Test
    void fourteenLiarsThatProposeOnlyBlocksWithoutEntriesAreAllDeposed() {
        assertThat(measureStall(Lie.STALL_AFTER_SECOND_BLOCK)).isLessThan(13_000);
    }

    @Test
    void honestLeaderKeepsItsTermUnderTheShortenedTimeouts() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 1, 4).union(Scenario.findCandidates(settings, 30, 10));
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_TERM_START, Lie.FALSE_SUSPICIONS));

        scenario.waitUntil(() -> scenario.getTerm() == 5);
        scenario.assertStableFor(6000);
    }

    private static long measureStall(Lie lie) {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.setLies(Set.of(lie));
        scenario.handOver();

        long outageMillis = scenario.waitUntil(
                () -> scenario.getTerm() > 1 && !scenario.settings.liars.contains(scenario.shard.getLeader()));
        Scenario.printMeasurement("14 liars in a row, " + lie + ", ms", outageMillis);
        assertThat(scenario.getTerm()).isGreaterThanOrEqualTo(16);
        return outageMillis;
    }

    private static void assertRefusal(Scenario scenario, int member) {
        assertThat(scenario.read(member)).isFalse();
        assertThat(scenario.getStatus(member).available()).isFalse();
    }
}
