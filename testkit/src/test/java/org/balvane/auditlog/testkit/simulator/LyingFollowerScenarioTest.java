package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lying followers of an honest leader aim at the repair of forwards, the code rate, early handover, failure detection and catch-up. */
class LyingFollowerScenarioTest {
    private static final int MEMBER_COUNT = 10;

    @Test
    void forgedGapsDoNotDelayTheRepairOfLostForwards() {
        long honestMillis = measureP99WithLostForwards(Set.of());

        assertThat(measureP99WithLostForwards(Set.of(Lie.FORWARD_GAPS, Lie.PRETEND_FAST)))
                .isLessThan(honestMillis * 5 / 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"WITHHOLD_PERIODICALLY", "FALSE_RELAY_REPORTS", "DELAY_TO_LEADER"})
    void leaderStaysAndAppendsTakeUnderASecond(Lie lie) {
        Scenario scenario = startLoadedShard();
        List<Long> latenciesMillis = recordHonestLatencies(scenario);

        scenario.shard.setLies(
                Set.of(lie, Lie.PRETEND_CENTRAL, Lie.WITHHOLD_SYNC_REPLIES, Lie.FALSE_SUSPICIONS, Lie.FALSE_REPORTS));
        scenario.assertStableFor(11_000);

        assertThat(Collections.max(latenciesMillis)).isLessThan(1000);
    }

    @Test
    void repeatedConnectionResetsCauseNoElection() {
        Scenario scenario = startLoadedShard();
        List<Long> latenciesMillis = recordHonestLatencies(scenario);
        scenario.shard.setLies(Set.of(Lie.FALSE_SUSPICIONS));

        for (int downMillis = 5; downMillis < 1500; downMillis = downMillis * 3 / 2) {
            scenario.network.isolate(scenario.settings.liars);
            for (SimulatedNode node : scenario.shard.getHonestNodes()) {
                scenario.settings.liars.forEach(node.getReplica()::onPeerDisconnected);
            }
            scenario.assertStableFor(downMillis);
            scenario.network.heal();
            scenario.assertStableFor(200);
        }

        assertThat(Collections.max(latenciesMillis)).isLessThan(1000);
    }

    @ParameterizedTest
    @EnumSource(names = {"WITHHOLD_SYNC_REPLIES", "DELAY_SYNC_REPLIES"})
    void sourcesThatAppearNearDoNotDoubleACatchUp(Lie lie) {
        long honestMillis = measureCatchUp(Set.of());

        assertThat(measureCatchUp(Set.of(lie, Lie.PRETEND_CENTRAL))).isLessThan(2 * honestMillis);
    }

    private static long measureP99WithLostForwards(Set<Lie> lies) {
        Scenario scenario = startWithHonestLeader(Scenario.createSettings(7));
        int home = scenario.getFollower();
        SimulatedProducer producer = scenario.shard.getWorkload().addProducer(home, 10);
        scenario.shard.setLies(lies);
        scenario.runFor(2000);
        AtomicInteger forwardCount = new AtomicInteger();
        scenario.network.setFilter((sender, _, message) ->
                sender != home || !(message instanceof Forward) || forwardCount.incrementAndGet() % 50 != 0);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(producer));
        scenario.assertStableFor(20_000);
        return Scenario.computePercentile(latenciesMillis, 99);
    }

    private static long measureCatchUp(Set<Lie> lies) {
        Scenario scenario = startLoadedShard();
        int member = scenario.getFollower();
        scenario.shard.setLies(lies);
        scenario.shard.crash(member);
        // The delay of DELAY_SYNC_REPLIES starts to grow as the member returns.
        scenario.runFor(10_000 - scenario.getTimeMillis());
        scenario.shard.start(member);
        return scenario.waitUntil(
                () -> scenario.shard.getNode(member).getCheckpointedHeader().equals(scenario.shard.getNewestHeader()));
    }

    private static List<Long> recordHonestLatencies(Scenario scenario) {
        return Scenario.recordLatencies(scenario.shard.getWorkload().getProducers().stream()
                .filter(producer ->
                        !scenario.settings.liars.contains(producer.getId().member()))
                .toList());
    }

    /** The load is 2,000 entries of 1 KiB a second. */
    private static Scenario startLoadedShard() {
        Settings settings = new Settings(1, MEMBER_COUNT);
        settings.resources = new ResourceProfile(1000, 70, 70, 0.02, 1);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        settings.retainedBlockCount = 10_000;
        settings.producerCount = MEMBER_COUNT;
        settings.maxEntryBytes = 2048;
        settings.maxBundleEntryCount = 7;
        settings.bundleIntervalMillis = 20;
        return startWithHonestLeader(settings);
    }

    /** The liars have the lowest member numbers, so that a leader visits their queues first. */
    private static Scenario startWithHonestLeader(Settings settings) {
        settings.liars = MemberSet.ofAll(settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);
        while (settings.liars.contains(scenario.shard.getLeader())) {
            scenario.handOver();
            scenario.runFor(1000);
        }
        return scenario;
    }
}
