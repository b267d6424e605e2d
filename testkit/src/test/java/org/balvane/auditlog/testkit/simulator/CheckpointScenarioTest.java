package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Honest nodes sign the checkpoints of committed blocks only. */
class CheckpointScenarioTest {
    /** Exactly a quorum is up, so every vote counts. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void restartedNodesCertifyAndReadWithABareQuorum(int restartedCount) {
        Settings settings = Scenario.createSettings(7);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        Scenario scenario = new Scenario(settings);
        MemberSet down = scenario.getFollowers(2);
        MemberSet restarted = scenario.getFollowers(2 + restartedCount).subtract(down);
        for (int member : restarted) {
            scenario.shard.crash(member);
            scenario.shard.start(member);
            scenario.waitUntil(() -> scenario.getStatus(member).recovered());
        }

        down.forEach(scenario.shard::crash);

        scenario.assertStableFor(5000);
        assertThat(scenario.shard.getWorkload().getProducers())
                .allMatch(producer -> producer.hasReceiptSince(scenario.getTimeMillis() - 2000));
        assertThat(restarted).allMatch(scenario::read);
    }

    /** Each such signature would lower the number of keys that forge a receipt for the replaced block. */
    @Test
    void lockedBlockThatIsReplacedHasNoHonestCheckpointSignature() {
        Scenario scenario = Scenario.startWithLiars(4, 3);
        int signer = scenario.shard.getLeader();
        scenario.shard.setLies(Set.of(Lie.VOTE_FOR_ALL));
        Set<Hash> signed = new HashSet<>();
        Set<BlockId> locked = new HashSet<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == signer && message instanceof CheckpointVote vote) {
                signed.add(vote.checkpoint().headerHash());
            } else if (sender == signer && message instanceof CommitVote vote) {
                locked.add(vote.block());
            }
            return recipient == signer || !(message instanceof Prepare);
        });
        scenario.runFor(1000);
        long certifiedHeight = scenario.shard.getNewestHeader().height();
        locked.removeIf(block -> block.height() <= certifiedHeight);
        assertThat(locked).isNotEmpty();

        scenario.shard.setLies(Set.of());
        scenario.network.isolate(MemberSet.of(signer));
        scenario.waitUntil(() -> scenario.getStatus(scenario.getFollower()).term() > 1);
        scenario.network.setFilter(null);
        scenario.waitForReceipt();
        scenario.simulation.healAndVerify();

        Set<Hash> logged = new HashSet<>();
        scenario.shard
                .getDisk(signer)
                .getCommittedBlocks()
                .forEach(block -> logged.add(block.header().computeHash()));
        assertThat(locked).noneMatch(block -> logged.contains(block.hash()));
        assertThat(signed).isSubsetOf(logged);
    }
}
