package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.Property;
import org.balvane.auditlog.testkit.simulator.Settings;
import org.balvane.auditlog.testkit.simulator.SimulatedShard;
import org.balvane.auditlog.testkit.simulator.Simulation;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader and a few followers lose more of what they send, for 2 s at a time (journal/loss-bursts-depose-healthy-leader.md). */
class LossBurstScenarioTest {
    private static final int BURST_COUNT = 3;
    private static final int BURST_MILLIS = 2000;
    private static final int PERIOD_MILLIS = 5000;
    private static final int EXTRA_DELAY_MILLIS = 40;
    private static final int STEP_MILLIS = 250;

    @ParameterizedTest
    @CsvSource({"4, 0, 6000", "7, 1, 6000", "16, 2, 10000", "45, 7, 10000"})
    void lossBurstsEndNoTermAndLeaveNoBacklog(int memberCount, int followerCount, int entriesPerSecond) {
        runBursts(memberCount, followerCount, entriesPerSecond, 0.15);
    }

    @Test
    @ExpectedFailure(message = "entries older than")
    void lossOfHalfOfThePacketsLeavesNoBacklog() {
        runBursts(4, 0, 6000, 0.5);
    }

    @Test
    @ExpectedFailure(message = "entries older than")
    void lastingLossOfATenthLeavesNoBacklog() {
        Settings settings = new Settings(1, 4);
        settings.resources = new ResourceProfile(SweepCase.FAST_LINK_MEGABITS, 100, 70, 0.1, 1);
        settings.producerCount = 0;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        Simulation simulation = new Simulation(settings);
        simulation.runFor(3000);
        SimulatedShard shard = simulation.getShards().getFirst();
        OfferedLoad load = new OfferedLoad(simulation, 0.92, 1200);
        shard.addObserver(new Recorder(simulation.getShards(), load, MemberSet.EMPTY));
        load.setEntriesPerSecond(1200, MemberSet.ofAll(4));

        for (int second = 0; second < 60; second++) {
            simulation.runFor(1000);
            assertThat(load.countPendingEntries(shard.getTimeMillis() - 2000))
                    .as("entries older than 2000 ms after %d s", second)
                    .isZero();
        }
    }

    private static void runBursts(int memberCount, int followerCount, int entriesPerSecond, double extraLossRate) {
        Settings settings = new Settings(1, memberCount);
        settings.resources = new ResourceProfile(SweepCase.FAST_LINK_MEGABITS, 100, 70, 0.02, 1);
        settings.producerCount = 0;
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        Simulation simulation = new Simulation(settings);
        simulation.runFor(3000);
        SimulatedShard shard = simulation.getShards().getFirst();
        OfferedLoad load = new OfferedLoad(simulation, 0.92, entriesPerSecond);
        Recorder recorder = new Recorder(simulation.getShards(), load, MemberSet.EMPTY);
        shard.addObserver(recorder);
        load.setEntriesPerSecond(entriesPerSecond, MemberSet.ofAll(memberCount));
        simulation.runFor(PERIOD_MILLIS);
        MemberSet impaired = MemberSet.of(shard.getLeader());
        for (int member = memberCount - 1; impaired.size() <= followerCount; member--) {
            impaired = impaired.with(member);
        }

        for (int burst = 0; burst < BURST_COUNT; burst++) {
            for (int elapsedMillis = 0; elapsedMillis < PERIOD_MILLIS; elapsedMillis += STEP_MILLIS) {
                setImpaired(shard, impaired, elapsedMillis < BURST_MILLIS ? extraLossRate : 0);
                simulation.runFor(STEP_MILLIS);
                long maxAgeMillis = elapsedMillis < BURST_MILLIS + 1000 ? 2000 : 1000;
                assertThat(load.countPendingEntries(shard.getTimeMillis() - maxAgeMillis))
                        .as("entries older than %d ms, %d ms into burst %d", maxAgeMillis, elapsedMillis, burst)
                        .isZero();
            }
        }

        assertThat(recorder.getElectionCount()).as("elections").isZero();
        assertThat(recorder.getHandoverCount()).as("handovers").isZero();
    }

    private static void setImpaired(SimulatedShard shard, MemberSet members, double extraLossRate) {
        for (int member : members) {
            shard.getSimulation().getResources().setExtraLossRate(member, extraLossRate);
            shard.getNetwork().setExtraDelayMillis(member, extraLossRate > 0 ? EXTRA_DELAY_MILLIS : 0);
        }
    }
}
