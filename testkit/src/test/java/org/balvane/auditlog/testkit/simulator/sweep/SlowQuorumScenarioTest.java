package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedNode;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The schedule slow-bare-quorum.txt: a new constant delay must not lower the pacing rate (journal/route-changes.md). */
class SlowQuorumScenarioTest {
    private static final int ENTRIES_PER_SECOND = 1000;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 8, 9, 16})
    void quorumThatNeedsADelayedLinkCarriesTheLoad(int seed) {
        assertQuorumCarriesTheLoad(seed, 0);
    }

    /** As on a busy host, where a heartbeat's delay varies by more than the jitter of a network. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void quorumThatNeedsADelayedLinkCarriesTheLoadWhileNodesWaitForProcessors(int seed) {
        assertQuorumCarriesTheLoad(seed, 60);
    }

    private static void assertQuorumCarriesTheLoad(int seed, int maxPauseMillis) {
        int slowIndex = seed % 6;
        Settings settings = new Settings(seed, 7);
        settings.resources = new ResourceProfile(1000, 100, 70, 0.02, 1);
        settings.producerCount = 0;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT, Property.NO_HONEST_BAN);
        Simulation simulation = new Simulation(settings);
        SimulatedShard shard = simulation.getShards().getFirst();
        simulation.runFor(3000);
        int[] followers = MemberSet.ofAll(7).without(shard.getLeader()).toArray();
        MemberSet crashed = MemberSet.of(shard.getLeader(), followers[(slowIndex + 1) % followers.length]);
        OfferedLoad load = new OfferedLoad(simulation, 0.92, ENTRIES_PER_SECOND);
        shard.addObserver(new Recorder(simulation.getShards(), load, crashed));
        load.setEntriesPerSecond(ENTRIES_PER_SECOND, MemberSet.ofAll(7).subtract(crashed));
        if (maxPauseMillis > 0) {
            shard.getNodes().forEach(node -> pauseRepeatedly(simulation, node, maxPauseMillis));
        }
        simulation.runFor(7000);

        simulation.getResources().setLinkDelayMillis(followers[slowIndex], 400);
        crashed.forEach(shard::crash);
        simulation.runFor(10_000);

        long healedMillis = shard.getTimeMillis();
        assertThat(load.countPendingEntries(healedMillis - 3000))
                .as("pending entries older than 3 s, 10 s after the fault")
                .isZero();

        simulation.getResources().setLinkDelayMillis(followers[slowIndex], 0);
        simulation.runFor(2000);

        assertThat(load.countPendingEntries(healedMillis))
                .as("pending entries of the fault, 2 s after its end")
                .isZero();
    }

    private static void pauseRepeatedly(Simulation simulation, SimulatedNode node, int maxPauseMillis) {
        simulation.getLoop().repeat(2L * maxPauseMillis, () -> {
            long startMillis = simulation.getRandom().nextInt(maxPauseMillis);
            simulation.getLoop().schedule(startMillis, node::pause);
            simulation
                    .getLoop()
                    .schedule(startMillis + simulation.getRandom().nextInt(1, maxPauseMillis), node::resume);
        });
    }
}
