package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** What a shard does in the first blocks after a fault (journal/failures-on-real-processes.md). */
class FailureOnsetScenarioTest {
    @Test
    void votesGetParityWithinFiveTicksOfTheQuorumBecomingBare() {
        Scenario scenario = Scenario.start(45);
        scenario.shard.getWorkload().addProducer(scenario.shard.getLeader(), 10);
        scenario.runFor(3000);
        MemberSet silent = scenario.getFollowers(14);
        List<SimulatedNode> others = scenario.shard.getNodes().stream()
                .filter(node -> !silent.contains(node.getMember()))
                .toList();
        assertThat(others).noneMatch(node -> node.getReplica().isLosingVotes());

        scenario.network.setFilter((sender, _, _) -> !silent.contains(sender));
        scenario.runFor(250);

        assertThat(others).allMatch(node -> node.getReplica().isLosingVotes());
    }
}
