package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumSet;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;

/** Nodes return far behind to a shard under load (journal/open-cases-of-links-and-catching-up.md). */
class RejoinScenarioTest {
    private static final int ENTRIES_PER_SECOND = 3000;
    private static final int STEP_MILLIS = 100;

    @Test
    @ExpectedFailure(message = "wait of member")
    void backlogOfAHealedPartitionDoesNotDelayTheMajority() {
        Simulation simulation = startSimulation(new Settings(1, 10));
        SimulatedShard shard = simulation.getShards().getFirst();
        OfferedLoad load = startLoad(simulation);
        int[] followers = shard.getVoters().without(shard.getLeader()).toArray();
        MemberSet minority = MemberSet.of(Arrays.copyOf(followers, 3));
        shard.getNetwork().isolate(minority);
        simulation.runFor(25_000);

        shard.getNetwork().heal();
        // A node that lags refuses appends, so its clients use another.
        for (int index = 0; index < minority.size(); index++) {
            load.getProducers().get(followers[index]).setNode(shard.getNode(followers[minority.size() + index]));
        }

        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += STEP_MILLIS) {
            simulation.runFor(STEP_MILLIS);
            for (int member : shard.getVoters().subtract(minority)) {
                OpenLoopProducer.Arrival oldest =
                        load.getProducers().get(member).getPendingArrivals().peek();
                assertThat(oldest == null ? 0 : shard.getTimeMillis() - oldest.createdMillis())
                        .as("wait of member %d", member)
                        .isLessThan(2000);
            }
        }
    }

    @Test
    @ExpectedFailure(message = "available within 20 s")
    void wipedNodeIsAvailableWithoutReplayingTheLog() {
        Settings settings = new Settings(1, 4);
        settings.tuning = new Tuning(50, Tuning.DEFAULT.dataChunkPercent(), 0, Tuning.DEFAULT.snapshotLagBlocks());
        Simulation simulation = startSimulation(settings);
        SimulatedShard shard = simulation.getShards().getFirst();
        startLoad(simulation);
        simulation.runFor(100_000);
        int wiped = shard.getVoters().without(shard.getLeader()).toArray()[2];

        shard.crash(wiped);
        shard.wipeDisk(wiped);
        shard.start(wiped);

        assertThat(simulation.runUntil(
                        () -> shard.getNode(wiped).getReplica().getStatus().available(), 20_000))
                .as("available within 20 s")
                .isTrue();
    }

    private static Simulation startSimulation(Settings settings) {
        settings.resources = new ResourceProfile(110, 100, 70, 0.02, 1);
        settings.producerCount = 0;
        settings.retainedBlockCount = 10_000;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        Simulation simulation = new Simulation(settings);
        simulation.runFor(3000);
        return simulation;
    }

    private static OfferedLoad startLoad(Simulation simulation) {
        OfferedLoad load = new OfferedLoad(simulation, 0.92, ENTRIES_PER_SECOND);
        simulation.getShards().getFirst().addObserver(new Recorder(simulation.getShards(), load, MemberSet.EMPTY));
        load.setEntriesPerSecond(ENTRIES_PER_SECOND, MemberSet.ofAll(simulation.getSettings().memberCount));
        simulation.runFor(5000);
        return load;
    }
}
