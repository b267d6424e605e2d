package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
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

    @ParameterizedTest
    @ValueSource(ints = {14, 22})
    void leaderThatReachesOnlySomeFollowersIsReplacedWithin10Seconds(int reachableCount) {
        Scenario scenario = Scenario.start(45);
        int leader = scenario.shard.getLeader();
        MemberSet unreachable = scenario.getFollowers(44).subtract(scenario.getFollowers(reachableCount));
        scenario.network.cut(MemberSet.of(leader), unreachable);
        scenario.network.cut(unreachable, MemberSet.of(leader));

        assertThat(scenario.waitUntil(() -> scenario.shard.getLeader() != leader))
                .isLessThan(10_000);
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
        assertThat(measureStall(Lie.STALL_AFTER_SECOND_BLOCK)).isLessThan(10_000);
    }

    /** Every member has a producer, so that some escalations arrive in time for a liar's second block. */
    @Test
    void fourteenLiarsThatSaveOnlyEscalatedBundlesAreAllDeposed() {
        Settings settings = Scenario.createSettings(45);
        settings.producerCount = 45;
        settings.liars = Scenario.findCandidates(settings, 2, 14);
        settings.dropsLotteryTickets = true;
        Scenario scenario = new Scenario(settings);
        List<SimulatedProducer> honestProducers = scenario.shard.getWorkload().getProducers().stream()
                .filter(producer -> !settings.liars.contains(producer.getId().member()))
                .toList();
        List<Long> latenciesMillis = Scenario.recordLatencies(honestProducers);
        // The honest leader cuts its last block first, so that the block cannot hold an entry from after the fault.
        scenario.handOver();
        scenario.runFor(30);
        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_ESCALATED_BUNDLES));

        long outageMillis = scenario.waitForReceipt();
        assertThat(outageMillis).isLessThan(10_000);
        assertThat(settings.liars.contains(scenario.shard.getLeader())).isTrue();
        assertThat(outageMillis + waitForHonestLeader(scenario)).isLessThan(10_000);
        scenario.waitUntil(() -> honestProducers.stream()
                .allMatch(producer -> producer.hasReceiptSince(scenario.shard.getLastChangeMillis())));

        long longestWaitMillis = Collections.max(latenciesMillis);
        Scenario.printMeasurement("14 liars in a row save escalated bundles, longest wait, ms", longestWaitMillis);
        assertThat(longestWaitMillis).isLessThan(10_000);
    }

    /** Deposing a liar takes every honest member, so one follower with long timeouts would hold up each term. */
    @Test
    void quorumResumesWithin10SecondsPastLiarsThatEachHideFromAllButOneObserver() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.settings.dropsLotteryTickets = true;
        int[] termByCandidate = new int[45];
        int[] liarTermByObserver = new int[45];
        for (int term = 2; term <= 15; term++) {
            termByCandidate[findCandidate(scenario, term)] = term;
            liarTermByObserver[findCandidate(scenario, term + 25)] = term;
        }
        int follower = findCandidate(scenario, 20);
        scenario.network.setFilter((sender, recipient, _) -> !scenario.settings.liars.contains(sender)
                || liarTermByObserver[recipient] == 0
                || liarTermByObserver[recipient] == termByCandidate[sender]
                || termByCandidate[sender] <= scenario.getStatus(follower).term());
        scenario.runFor(1500);
        // With the honest leader of term 1, each observer counts f failed or absent members.
        MemberSet leader = MemberSet.of(scenario.shard.getLeader());
        scenario.network.cut(scenario.network.getOthers(leader), leader);
        scenario.waitUntil(() -> scenario.getStatus(follower).term() == 2);

        scenario.network.heal();
        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_ELECTION));

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    @Test
    void honestLeaderKeepsItsTermUnderTheShortenedTimeouts() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 1, 4).union(Scenario.findCandidates(settings, 30, 10));
        settings.dropsLotteryTickets = true;
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.STALL_AFTER_TERM_START, Lie.FALSE_SUSPICIONS));

        scenario.waitUntil(() -> scenario.getTerm() == 5);
        scenario.assertStableFor(6000);
    }

    private static long measureStall(Lie lie) {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.settings.dropsLotteryTickets = true;
        scenario.shard.setLies(Set.of(lie));
        scenario.handOver();

        long outageMillis = waitForHonestLeader(scenario);
        Scenario.printMeasurement("14 liars in a row, " + lie + ", ms", outageMillis);
        return outageMillis;
    }

    /** Returns the time until the liars of terms 2 to 15 have an honest successor. */
    private static long waitForHonestLeader(Scenario scenario) {
        long waitedMillis = scenario.waitUntil(
                () -> scenario.getTerm() > 1 && !scenario.settings.liars.contains(scenario.shard.getLeader()));
        assertThat(scenario.getTerm()).isGreaterThanOrEqualTo(16);
        return waitedMillis;
    }

    private static int findCandidate(Scenario scenario, int term) {
        return Scenario.findCandidates(scenario.settings, term, 1).toArray()[0];
    }

    private static void assertRefusal(Scenario scenario, int member) {
        assertThat(scenario.read(member)).isFalse();
        assertThat(scenario.getStatus(member).available()).isFalse();
    }
}
