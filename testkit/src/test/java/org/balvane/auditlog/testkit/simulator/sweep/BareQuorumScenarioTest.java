package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;

/** At the peak load, the quorum suddenly needs nodes that the shard has outrun (journal/restarts-under-load.md). */
class BareQuorumScenarioTest {
    private static final int STEP_MILLIS = 50;

    @Test
    @ExpectedFailure(message = "pending entries older than 3 s")
    void quorumThatNeedsAStarvedMachineSavesEachEntryWithinThreeSeconds() {
        for (long seed = 1; seed <= 8; seed++) {
            Simulation simulation = startSimulation(new Settings(seed, 16));
            SimulatedShard shard = simulation.getShards().getFirst();
            MemberSet faulty = selectHonestFollowers(shard, shard.getSettings().getFaultLimit() + 1);
            int starved = faulty.toArray()[faulty.size() - 1];
            OfferedLoad load = startPeakLoad(simulation, faulty);
            shard.getNode(starved).getProcessor().setSpeed(0.25);
            simulation.runFor(4000);

            faulty.without(starved).forEach(shard::kill);

            for (int elapsedMillis = 0; elapsedMillis < 8000; elapsedMillis += STEP_MILLIS) {
                simulation.runFor(STEP_MILLIS);
                assertThat(load.countPendingEntries(shard.getTimeMillis() - 3000))
                        .as("pending entries older than 3 s, with seed %d", seed)
                        .isZero();
            }
        }
    }

    @Test
    @ExpectedFailure(message = "a new entry within 10 s")
    void quorumThatNeedsFiveNarrowLinksResumesWithinTenSeconds() {
        for (long seed = 2; seed <= 16; seed++) {
            Settings settings = new Settings(seed, 45);
            settings.liars = MemberSet.select(3 * settings.getFaultLimit(), member -> member % 3 == 2);
            Simulation simulation = startSimulation(settings);
            SimulatedShard shard = simulation.getShards().getFirst();
            MemberSet narrow = selectHonestFollowers(shard, 5);
            startPeakLoad(simulation, narrow.union(settings.liars));
            simulation.getResources().setLinkMegabits(narrow, 40);
            simulation.runFor(4000);

            shard.setLies(Set.of(Lie.WITHHOLD_VOTES, Lie.WITHHOLD_RELAYS));
            // The blocks that have their votes already still get a checkpoint.
            simulation.runFor(500);
            long treeSize = shard.getNewestHeader().treeSize();

            assertThat(simulation.runUntil(() -> shard.getNewestHeader().treeSize() > treeSize, 10_000))
                    .as("a new entry within 10 s, with seed %d", seed)
                    .isTrue();
        }
    }

    private static Simulation startSimulation(Settings settings) {
        settings.resources = new ResourceProfile(1000, 100, 70, 0.02, 1);
        settings.producerCount = 0;
        settings.retainedBlockCount = 10_000;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        Simulation simulation = new Simulation(settings);
        simulation.runFor(3000);
        return simulation;
    }

    /** The members of {@code idle} send no entries. */
    private static OfferedLoad startPeakLoad(Simulation simulation, MemberSet idle) {
        OfferedLoad load = new OfferedLoad(simulation, 0.92, Capacity.PEAK_ENTRIES_PER_SECOND);
        simulation.getShards().getFirst().addObserver(new Recorder(simulation.getShards(), load, idle));
        load.setEntriesPerSecond(
                Capacity.PEAK_ENTRIES_PER_SECOND,
                MemberSet.ofAll(simulation.getSettings().memberCount).subtract(idle));
        simulation.runFor(2000);
        return load;
    }

    private static MemberSet selectHonestFollowers(SimulatedShard shard, int count) {
        MemberSet followers = shard.getVoters().without(shard.getLeader()).subtract(shard.getSettings().liars);
        return MemberSet.of(Arrays.copyOf(followers.toArray(), count));
    }
}
