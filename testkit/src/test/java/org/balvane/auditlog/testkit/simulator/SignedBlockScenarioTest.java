package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.format.BlockHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The durability checker counts a receipted block's holders when a snapshot is installed. */
class SignedBlockScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotKeepsABlockThatWasCommittedWithoutItsSignersKnowledge(boolean usesEscrow) {
        Settings settings = Scenario.createSettings(4);
        settings.retainedBlockCount = 8;
        Scenario scenario = Scenario.start(settings, usesEscrow);
        int[] followers = scenario.getFollowers(2).toArray();
        int signer = followers[0];
        scenario.shard.crash(followers[1]);
        scenario.runFor(20_000);
        scenario.filterSignatures(
                (_, recipient, message) -> recipient != signer || !(message instanceof CheckpointVote));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().treeSize()
                > scenario.shard.getNode(signer).getCheckpointedHeader().treeSize());
        BlockHeader signed = scenario.shard.getNewestHeader();
        scenario.shard.crash(signer);
        scenario.network.setFilter(null);
        scenario.shard.start(followers[1]);
        scenario.runFor(20_000);

        scenario.shard.start(signer);

        scenario.waitUntil(() -> scenario.getStatus(signer).recovered());
        assertThat(scenario.shard.getDisk(signer).holdsBlock(signed)).isTrue();
    }
}
