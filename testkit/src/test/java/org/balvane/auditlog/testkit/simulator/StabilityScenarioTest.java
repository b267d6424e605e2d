package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.RandomChoices;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conditions under which no election may start. {@code -Dsimulator.full} runs them at full size. */
class StabilityScenarioTest {
    private static final boolean FULL_SIZE = Boolean.getBoolean("simulator.full");

    @Test
    void lossBurstsAndFollowerPausesCauseNoElection() {
        Settings settings = Scenario.createSettings(45);
        settings.producerCount = FULL_SIZE ? 9 : 2;
        settings.maxEntryBytes = 8192;
        Scenario scenario = new Scenario(settings);
        RandomGenerator random = scenario.simulation.getRandom();
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());
        EventLoop loop = scenario.simulation.getLoop();
        loop.repeat(7000, () -> {
            scenario.network.setProfile(NetworkProfile.WAN.withLossRate(random.nextDouble(0.1, 0.3)));
            loop.schedule(random.nextInt(200, 2000), () -> scenario.network.setProfile(NetworkProfile.WAN));
        });
        loop.repeat(3100, () -> {
            for (int member : RandomChoices.chooseMembers(random, scenario.getFollowers(44), 1 + random.nextInt(5))) {
                scenario.shard.getNode(member).pause();
                loop.schedule(random.nextInt(100, 3000), scenario.shard.getNode(member)::resume);
            }
        });

        scenario.assertStableFor(FULL_SIZE ? 30 * 60_000 : 30_000);

        Scenario.printMeasurement(
                "loss bursts and pauses, receipts, p50 and p99 in ms",
                List.of(
                        latenciesMillis.size(),
                        Scenario.computePercentile(latenciesMillis, 50),
                        Scenario.computePercentile(latenciesMillis, 99)));
        assertThat(scenario.shard.getNewestHeader().summary().eligible().size()).isEqualTo(45);
    }

    @Test
    void overloadCausesBackpressureAndNoElection() {
        Settings settings = Scenario.createSettings(FULL_SIZE ? 45 : 7);
        int bytesPerMillisecond = FULL_SIZE ? 125_000 : 31_250;
        settings.network = NetworkProfile.WAN.withBandwidth(bytesPerMillisecond);
        settings.maxBundleEntryCount = 1;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        settings.retainedBlockCount = 64;
        settings.producerCount = FULL_SIZE ? 15 : 3;
        // The offered load equals each node's bandwidth, and coding sends each byte about 1.6 times.
        settings.bundleIntervalMillis = settings.producerCount * (settings.maxEntryBytes / 2) / bytesPerMillisecond;
        Scenario scenario = new Scenario(settings);
        scenario.assertStableFor(5000);
        long treeSize = scenario.shard.getNewestHeader().treeSize();

        scenario.assertStableFor(20_000);

        long bytesPerSecond =
                (scenario.shard.getNewestHeader().treeSize() - treeSize) * (settings.maxEntryBytes / 2) / 20;
        Scenario.printMeasurement(
                "overload of " + settings.memberCount + " members, entry bytes per second", bytesPerSecond);
        assertThat(bytesPerSecond).isBetween(1000L * bytesPerMillisecond / 4, 1000L * bytesPerMillisecond);
    }

    @Test
    void idleShardCutsTwoBlocksASecondAndKeepsItsLeader() {
        Settings settings = Scenario.createSettings(45);
        settings.producerCount = 0;
        // Without a producer there is no receipt to wait for.
        settings.properties.remove(Property.P8_QUORUM_RESUMES);
        Simulation simulation = new Simulation(settings);
        SimulatedShard shard = simulation.getShards().getFirst();
        simulation.runFor(5000);
        BlockHeader first = shard.getNewestHeader();

        simulation.runFor(30_000);

        assertThat(shard.getNewestHeader().height() - first.height()).isBetween(55L, 61L);
        assertThat(shard.getNewestHeader().term()).isEqualTo(first.term());
        assertThat(shard.getNewestHeader().summary().eligible().size()).isEqualTo(45);
    }

    @Test
    void smallBundlesGetTheirShareAmongLargeOnes() {
        Settings settings = Scenario.createSettings(7);
        settings.network = NetworkProfile.WAN.withBandwidth(31_250);
        settings.maxBundleEntryCount = 1;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        settings.retainedBlockCount = 64;
        settings.producerCount = 6;
        settings.bundleIntervalMillis = 20;
        Scenario scenario = new Scenario(settings);
        MemberSet idleMembers = MemberSet.ofAll(7);
        for (SimulatedProducer producer : scenario.shard.getWorkload().getProducers()) {
            idleMembers = idleMembers.without(producer.getId().member());
        }
        SimulatedProducer small =
                scenario.shard.getWorkload().addProducer(idleMembers.toArray()[0], 5);
        small.limitEntryBytes(1024);
        scenario.runFor(2000);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(small));

        scenario.assertStableFor(4000);

        assertThat(Scenario.computePercentile(latenciesMillis, 50)).isLessThan(1000);
    }

    @Test
    void pausesOfEveryNodeCauseNoElection() {
        Scenario scenario = Scenario.start(45);

        for (int pauseMillis : new int[] {1500, 5000}) {
            scenario.shard.getNodes().forEach(SimulatedNode::pause);
            scenario.runFor(pauseMillis);
            scenario.shard.getNodes().forEach(SimulatedNode::resume);
            scenario.assertStableFor(2000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 3000})
    void slowDisksOnEveryNodeCauseNoElection(int extraSyncMillis) {
        Scenario scenario = Scenario.start(45);

        scenario.shard.getNodes().forEach(node -> node.setExtraSyncMillis(extraSyncMillis));
        scenario.assertStableFor(20_000);

        scenario.shard.heal();
        scenario.assertStableFor(5000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
    }

    @Test
    void twelveShardsOf45MembersAnchorEachOtherAndRotateKeys() {
        Settings settings = Scenario.createSettings(FULL_SIZE ? 45 : 4);
        settings.shardCount = 12;
        Scenario scenario = new Scenario(settings);
        scenario.assertStableFor(8000);
        assertThat(scenario.shard.getDisk(0).getCommittedBlocks().stream()
                        .flatMap(block -> block.payload().records().stream())
                        .filter(Anchor.class::isInstance))
                .hasSizeGreaterThanOrEqualTo(11);

        scenario.simulation.getShards().forEach(shard -> shard.crash(shard.getLeader()));
        scenario.simulation.rotateKeys(MemberSet.ofAll(settings.memberCount));

        scenario.waitUntil(() -> scenario.simulation.getShards().stream()
                .allMatch(shard -> shard.getNewestHeader().epoch() == 1));
        scenario.simulation.healAndVerify();
    }
}
