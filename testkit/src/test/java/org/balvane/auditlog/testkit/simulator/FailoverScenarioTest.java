package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** A failed leader is replaced as soon as its failure can be told from a pause. */
class FailoverScenarioTest {
    private final Scenario scenario = startBusyShard();

    @Test
    void killedLeaderIsReplacedWithoutATimeout() {
        assertThat(measureLongestWait(scenario.shard::kill)).isLessThan(600);
    }

    @Test
    void silentLeaderIsReplacedWithinASecond() {
        assertThat(measureLongestWait(scenario.shard::crash)).isLessThan(1000);
    }

    @Test
    void leaderKeepsItsTermThroughPausesOfUnderHalfASecond() {
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());
        for (int count = 0; count < 10; count++) {
            leader.pause();
            scenario.assertStableFor(490);
            leader.resume();
            scenario.assertStableFor(730);
        }
    }

    @Test
    void closedConnectionsAtAMinorityCauseNoElection() {
        int leader = scenario.shard.getLeader();
        MemberSet cutOff = scenario.getFollowers(scenario.settings.getFaultLimit());

        scenario.network.cut(MemberSet.of(leader), cutOff);
        cutOff.forEach(member -> scenario.shard.getNode(member).getReplica().onPeerDisconnected(leader));

        scenario.assertStableFor(5000);
    }

    private static Scenario startBusyShard() {
        Settings settings = Scenario.createSettings(16);
        settings.producerCount = 16;
        settings.bundleIntervalMillis = 100;
        return new Scenario(settings);
    }

    private long measureLongestWait(IntConsumer failNode) {
        int leader = scenario.shard.getLeader();
        List<Long> latenciesMillis = Scenario.recordLatencies(scenario.shard.getWorkload().getProducers().stream()
                .filter(producer -> producer.getId().member() != leader)
                .toList());

        failNode.accept(leader);
        scenario.runFor(3000);

        assertThat(scenario.shard.getLeader()).isNotEqualTo(leader);
        Scenario.printMeasurement("longest wait through a failover, ms", Collections.max(latenciesMillis));
        return Collections.max(latenciesMillis);
    }
}
