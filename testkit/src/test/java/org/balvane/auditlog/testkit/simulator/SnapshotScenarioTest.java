package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.RangeReply;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node continues from a snapshot. */
class SnapshotScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyPeerThatIsAheadSuppliesASnapshot(boolean isInLaterEpoch) {
        Settings settings = Scenario.createSettings(4);
        settings.retainedBlockCount = 2;
        Scenario scenario = new Scenario(settings);
        int[] followers = scenario.getFollowers(3).toArray();
        scenario.shard.crash(followers[0]);
        DiskImage backup = scenario.shard.getDisk(followers[1]).copy();
        if (isInLaterEpoch) {
            scenario.simulation.rotateKeys(MemberSet.of(followers[2]));
        }
        scenario.runFor(10_000);

        scenario.shard.crash(followers[2]);
        scenario.shard.replaceDisk(followers[1], backup);
        scenario.shard.start(followers[0]);
        scenario.shard.start(followers[1]);

        assertThat(scenario.waitForReceipt()).isLessThan(10_000);
    }

    /** The node may be one of the few that have the blocks, and a snapshot would drop them from its history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotOfAStoredBlockCommitsThatBlock(boolean hasStoredDescendants) {
        Scenario scenario = Scenario.start(4);
        SimulatedNode node = scenario.shard.getNode(scenario.getFollower());
        AtomicBoolean isSnapshotSent = new AtomicBoolean();
        AtomicBoolean isShardStalled = new AtomicBoolean();
        scenario.network.setFilter((_, recipient, message) -> {
            if (message instanceof SnapshotReply) {
                isSnapshotSent.set(true);
            }
            return (recipient != node.getMember() && !isShardStalled.get())
                    || !(message instanceof TentativeCheckpointVote
                            || message instanceof CheckpointVote
                            || message instanceof RangeReply);
        });
        scenario.runFor(1000);
        if (hasStoredDescendants) {
            // The leader's next blocks are stored but not checkpointed, so every snapshot is below them.
            isShardStalled.set(true);
            scenario.runFor(700);
        }
        long rootHeight = node.getCheckpointedHeader().height();

        for (int peer : MemberSet.ofAll(4).without(node.getMember())) {
            node.receive(peer, new HistoryMissing(rootHeight + 1));
        }
        scenario.waitUntil(() -> node.getCheckpointedHeader().height() > rootHeight);

        assertThat(isSnapshotSent).isTrue();
        assertThat(node.getDisk().startsAfterGap(node.getCheckpointedHeader().height() + 1))
                .isFalse();
    }
}
