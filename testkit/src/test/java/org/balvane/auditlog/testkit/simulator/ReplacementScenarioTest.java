package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** See journal/replacement-beside-lost-disk-stops-shard.md. */
class ReplacementScenarioTest {
    /** To its peers, a newcomer is a member with new keys and an empty disk. */
    @Test
    @ExpectedFailure(message = "the height after the activation")
    void shardOfFourContinuesIfADiskIsLostDuringAReplacement() {
        Scenario scenario = new Scenario(Scenario.createSettings(4));
        scenario.simulation.rotateKeys(MemberSet.of(3));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);

        MemberSet.of(2, 3).forEach(scenario.shard::wipeDisk);
        MemberSet.of(2, 3).forEach(scenario.shard::start);
        scenario.runFor(1000);
        long height = scenario.shard.getNewestHeader().height();
        scenario.runFor(20_000);

        assertThat(scenario.shard.getNewestHeader().height())
                .as("the height after the activation")
                .isGreaterThan(height);
    }
}
