package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** What a shard does in the first blocks after a fault (journal/failures-on-real-processes.md). */
class FailureOnsetScenarioTest {
    @Test
    void votesGetParityWithinFourTicksOfTheQuorumBecomingBare() {
        Scenario scenario = Scenario.start(16);
        scenario.shard.getWorkload().addProducer(scenario.shard.getLeader(), 10);
        scenario.runFor(3000);
        MemberSet silent = scenario.getFollowers(5);
        List<SimulatedNode> others = scenario.shard.getNodes().stream()
                .filter(node -> !silent.contains(node.getMember()))
                .toList();
        assertThat(others).noneMatch(node -> node.getReplica().isLosingVotes());

        scenario.network.setFilter((sender, _, _) -> !silent.contains(sender));
        scenario.runFor(200);

        assertThat(others).allMatch(node -> node.getReplica().isLosingVotes());
    }

    @Test
    void firstBlocksAfterAHandoverCarryTheirSignaturesInEscrow() {
        Scenario scenario = Scenario.start(16);
        scenario.shard.getWorkload().addProducer(scenario.getFollower(), 10);
        scenario.runFor(3000);
        long term = scenario.getTerm();
        List<CommitVote> votes = new ArrayList<>();
        scenario.network.setFilter((_, _, message) -> {
            if (message instanceof CommitVote vote && vote.block().term() > term) {
                votes.add(vote);
            }
            return true;
        });

        scenario.handOver();
        scenario.waitUntil(() -> scenario.getTerm() > term);

        assertThat(votes).isNotEmpty().hasOnlyElementsOfType(EscrowCommit.class);
    }
}
