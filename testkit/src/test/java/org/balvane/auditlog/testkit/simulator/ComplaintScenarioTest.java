package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A complaint ends a term without a strike. Liars have few, and honest members hold theirs back under overload (journal/complaints.md). */
class ComplaintScenarioTest {
    private static final int MINUTE_MILLIS = 60_000;

    @Test
    void liarEndsOneTermAndCausesNoStrike() {
        Settings settings = Scenario.createSettings(7);
        settings.liars = Scenario.findCandidates(settings, 7, 1);
        Scenario scenario = new Scenario(settings);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        scenario.shard.setLies(Set.of(Lie.FALSE_COMPLAINTS, Lie.FALSE_SUSPICIONS));

        assertThat(scenario.assertNoElectionFor(2 * MINUTE_MILLIS)).isOne();
        assertThat(scenario.shard.getNewestHeader().summary().eligible().size()).isEqualTo(7);
        assertThat(Collections.max(latenciesMillis)).isLessThan(1000);
    }

    @Test
    void lotterySelectsTheSuccessorAfterEachComplaintWithoutLosingATerm() {
        Scenario scenario = Scenario.startWithLiars(25, 18);
        int ringSuccessorCount = 0;
        int handoverCount = 0;
        for (; handoverCount < 8; handoverCount++) {
            // Liars do not complain about each other.
            while (scenario.settings.liars.contains(scenario.shard.getLeader())) {
                scenario.handOver();
                scenario.runFor(1000);
            }
            long term = scenario.getTerm();
            MemberSet ringSuccessor = scenario.shard.getNextCandidates(1);
            scenario.runFor(6000);
            scenario.shard.setLies(Set.of(Lie.FALSE_COMPLAINTS));
            scenario.waitUntil(() -> scenario.getTerm() > term);
            scenario.shard.setLies(Set.of());

            assertThat(scenario.listTermEndsSince(term)).containsExactly(Handover.VERDICT);
            ringSuccessorCount += ringSuccessor.contains(scenario.shard.getLeader()) ? 1 : 0;
        }

        assertThat(ringSuccessorCount).isLessThan(handoverCount / 2);
    }

    @Test
    void thirtyMinutesOfSaturationCauseAtMostThreeHandovers() {
        Scenario scenario = new Scenario(createSaturatedSettings(4));

        scenario.assertStableFor(5 * MINUTE_MILLIS);

        assertThat(scenario.assertNoElectionFor(25 * MINUTE_MILLIS)).isLessThanOrEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatHoldsOneMemberBackOnASaturatedShardIsOutWithinTenMinutes(boolean isBudgetSpent) {
        Settings settings = createSaturatedSettings(7);
        settings.liars = Scenario.findCandidates(settings, 7, 1);
        int victim = settings.liars.toArray()[0];
        Scenario scenario = new Scenario(settings);
        scenario.shard.setLies(isBudgetSpent ? Set.of(Lie.FALSE_COMPLAINTS) : Set.of());
        scenario.runFor(MINUTE_MILLIS);
        scenario.shard.setLies(Set.of());
        assertThat(scenario.shard
                        .getNode(victim)
                        .getReplica()
                        .getCheckpointedState()
                        .isComplaintBudgetSpent(victim))
                .isEqualTo(isBudgetSpent);
        scenario.shard.getWorkload().addProducer(victim, 200);
        long term = scenario.getTerm();
        long startMillis = scenario.getTimeMillis();

        // The leader takes only escalated bundles of the victim.
        scenario.network.setFilter((sender, _, message) -> sender != victim || !(message instanceof Forward));
        scenario.simulation.runUntil(() -> scenario.getTerm() > term, 10 * MINUTE_MILLIS);

        Scenario.printMeasurement("throttled term on a saturated shard, ms", scenario.getTimeMillis() - startMillis);
        assertThat(scenario.listTermEndsSince(term)).containsExactly(Handover.VERDICT);
    }

    @Test
    void memberThatHasSpentItsComplaintEndsAnotherFaultyTermThroughAProxy() {
        Settings settings = Scenario.createSettings(7);
        Scenario scenario = new Scenario(settings);
        int victim = MemberSet.ofAll(7)
                .subtract(scenario.shard.getNextCandidates(3))
                .without(scenario.shard.getLeader())
                .toArray()[0];
        scenario.shard.getWorkload().addProducer(victim, 40);
        scenario.runFor(5000);
        MemberSet throttlers = scenario.shard.getNextCandidates(1).with(scenario.shard.getLeader());
        long term = scenario.getTerm();
        // The first two leaders take only the escalated bundles of the victim.
        scenario.network.setFilter((_, recipient, message) -> !(throttlers.contains(recipient)
                && message instanceof Forward forward
                && forward.bundle().getProducer().member() == victim));
        scenario.runFor(10_000);
        assertThat(scenario.listTermEndsSince(term)).containsExactly(Handover.VERDICT, Handover.VERDICT);
    }

    /** The three members could use the complaints of thirteen proxies. */
    @Test
    void membersStopComplainingAfterFourHandoversThatDidNotHelp() {
        Settings settings = Scenario.createSettings(16);
        settings.producerCount = 0;
        settings.properties.remove(Property.P8_QUORUM_RESUMES);
        Simulation simulation = new Simulation(settings);
        SimulatedShard shard = simulation.getShards().getFirst();
        MemberSet slow = MemberSet.ofAll(16).subtract(shard.getNextCandidates(13));
        slow.forEach(member -> shard.getWorkload().addProducer(member, 40));
        Scenario scenario = new Scenario(simulation);

        scenario.network.setFilter((_, recipient, message) -> !(message instanceof Forward forward
                && slow.contains(forward.bundle().getProducer().member())
                && recipient == shard.getLeader()));

        assertThat(scenario.assertNoElectionFor(30_000)).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busyHomeNodeThatFallsFifteenSecondsBehindEndsNoTerm(boolean hasSlowDisk) {
        Scenario scenario = Scenario.start(7);
        int home = scenario.getFollower();
        scenario.shard.getWorkload().addProducer(home, 10);
        scenario.runFor(3000);

        scenario.shard.getNode(home).setExtraSyncMillis(hasSlowDisk ? 15_000 : 0);
        scenario.network.setFilter((sender, recipient, message) -> {
            if (!hasSlowDisk && recipient == home) {
                scenario.simulation
                        .getLoop()
                        .schedule(15_000, () -> scenario.shard.getNode(home).receive(sender, message));
            }
            return hasSlowDisk || recipient != home;
        });

        scenario.assertStableFor(25_000);
    }

    /** With 16 producers per block, they would wait for 3 s (journal/many-producers-wait-seconds.md). */
    @Test
    void memberWithAThousandProducersEndsNoTerm() {
        Settings settings = Scenario.createSettings(4);
        settings.tuning = Scenario.createFixedIntervalTuning(50);
        Scenario scenario = new Scenario(settings);
        int member = scenario.getFollower();
        for (int count = 0; count < 1000; count++) {
            scenario.shard.getWorkload().addProducer(member, 2000);
        }
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        scenario.assertStableFor(15_000);

        assertThat(Scenario.computePercentile(latenciesMillis, 99)).isLessThan(1000);
    }

    private static Settings createSaturatedSettings(int memberCount) {
        Settings settings = Scenario.createSettings(memberCount);
        settings.resources = new ResourceProfile(10, 70, 70, 0.02, 1);
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        settings.producerCount = 4;
        settings.bundleIntervalMillis = 50;
        settings.maxBundleEntryCount = 1;
        settings.maxEntryBytes = 20_000;
        settings.retainedBlockCount = 64;
        return settings;
    }
}
