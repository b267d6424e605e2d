package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntConsumer;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;

/** The simulator's faults and checkers, on finite links and processors. */
final class ResourceScenarioTest {
    @Test
    void leaderIsReplacedAfterACrashACutAndAPause() {
        Settings settings = new Settings(1, 7);
        settings.resources = new ResourceProfile(1000, 70, 70, 0.02, 1);
        Simulation simulation = new Simulation(settings);
        SimulatedShard shard = simulation.getShards().getFirst();
        List<IntConsumer> faults = List.of(
                shard::crash,
                member -> shard.getNetwork().isolate(MemberSet.of(member)),
                member -> shard.getNode(member).pause());

        for (IntConsumer fault : faults) {
            simulation.runFor(5000);
            int leader = shard.getLeader();
            fault.accept(leader);

            assertThat(simulation.runUntil(shard::hasNewReceipt, 10_000)).isTrue();
            assertThat(shard.getLeader()).isNotEqualTo(leader);
            simulation.healAndVerify();
        }
    }
}
