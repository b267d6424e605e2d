package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A newcomer takes its predecessor's number. See journal/replacement-beside-lost-disk-stops-shard.md, and MemberChangeScenarioTest for one that catches up first. */
class ReplacementScenarioTest {
    /** To its peers, a newcomer is a member with new keys and an empty disk. */
    @Test
    void newcomerAndALostDiskDoNotRecoverFromTwoIntactDisks() {
        Scenario scenario = activateReplacement(Scenario.createSettings(4));
        MemberSet.of(2, 3).forEach(scenario.shard::wipeDisk);

        MemberSet.of(2, 3).forEach(scenario.shard::start);
        scenario.runFor(20_000);

        assertThat(scenario.getStatus(2).recovered()).isFalse();
        assertThat(scenario.getStatus(3).recovered()).isFalse();
    }

    /** The rejected fix: a newcomer's disk counts as intact, like one of a new cluster. */
    @Test
    void anInitializedNewcomerKeepsTheShardRunning() {
        Scenario scenario = activateReplacement(Scenario.createSettings(4));
        scenario.shard.wipeDisk(2);
        scenario.shard.replaceDisk(3, new DiskImage(Scenario.createSettings(4), true));

        checkProgress(scenario);
    }

    /** Members 1, 2 and 3 commit blocks that member 0 misses. Member 1 then lies by presenting its earlier state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewcomerThatJoinsAgainAfterALostDiskDoesNotForkTheLogWithALiar(boolean isInitialized) {
        Settings settings = Scenario.createSettings(4);
        // A stale read would end the run before the fork.
        settings.readIntervalMillis = 1_000_000;
        Scenario scenario = activateReplacement(settings);
        scenario.runFor(2000);
        scenario.shard.crash(0);
        DiskImage earlierState = scenario.shard.getDisk(1).copy();
        scenario.runFor(5000);

        scenario.shard.crash(2);
        scenario.shard.replaceDisk(1, earlierState);
        scenario.shard.replaceDisk(3, new DiskImage(settings, isInitialized));
        MemberSet.of(0, 1, 3).forEach(scenario.shard::start);
        scenario.runFor(10_000);

        assertThat(scenario.getStatus(3).recovered()).isFalse();
    }

    private static Scenario activateReplacement(Settings settings) {
        Scenario scenario = new Scenario(settings);
        scenario.simulation.rotateKeys(MemberSet.of(3));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        return scenario;
    }

    private static void checkProgress(Scenario scenario) {
        MemberSet.of(2, 3).forEach(scenario.shard::start);
        scenario.runFor(1000);
        long height = scenario.shard.getNewestHeader().height();
        scenario.runFor(20_000);

        assertThat(scenario.shard.getNewestHeader().height())
                .as("the height after the activation")
                .isGreaterThan(height);
    }
}
