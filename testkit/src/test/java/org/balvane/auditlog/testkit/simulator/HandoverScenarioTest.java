package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

class HandoverScenarioTest {
    /** Too few members are cut off to depose the leader, and relays keep its blocks committing. */
    @Test
    void leaderThatHearsLessThanAQuorumHandsOver() {
        Scenario scenario = Scenario.start(7);
        MemberSet leader = MemberSet.of(scenario.shard.getLeader());
        MemberSet followers = scenario.getFollowers(scenario.settings.getFaultLimit() + 1);
        long term = scenario.getTerm();

        scenario.network.cut(followers, leader);
        scenario.runFor(15_000);

        // A member that is cut off complains sooner, if it has entries.
        assertThat(scenario.listTermEndsSince(term)).singleElement().isIn(Handover.DEGRADED, Handover.VERDICT);
    }
}
