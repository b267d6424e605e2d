package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoint signatures that travel with the commit vote. */
class TentativeCheckpointScenarioTest {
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

    @Test
    void tentativeVotesAloneCertifyBlocks() {
        Scenario scenario = Scenario.start(7);

        scenario.network.setFilter(
                (_, _, message) -> !(message instanceof Commit || message instanceof CheckpointVote));

        scenario.assertStableFor(5000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
    }

    /** Each such signature lowers the number of keys that forge a receipt, should the block be replaced. */
    @Test
    @ExpectedFailure(message = "signed checkpoints of uncommitted blocks")
    void uncommittedBlockHasNoHonestCheckpointSignature() {
        Scenario scenario = Scenario.start(4);
        int signer = scenario.shard.getLeader();
        Set<Checkpoint> signed = new HashSet<>();
        scenario.network.setFilter((_, recipient, message) -> {
            if (message instanceof TentativeCheckpointVote vote) {
                signed.add(vote.checkpoint());
            }
            return recipient == signer || !(message instanceof Prepare || message instanceof EarlyPrepare);
        });
        scenario.runFor(1000);

        signed.removeIf(checkpoint ->
                checkpoint.height() <= scenario.shard.getNewestHeader().height());
        assertThat(signed).as("signed checkpoints of uncommitted blocks").isEmpty();
    }

    /** The checkers fail the run if the signer takes its own and the liar's signature for proof of a commit. */
    @Test
    void blockWithAMinorityOfTentativeVotesIsReplaced() {
        Scenario scenario = Scenario.startWithLiars(4, 3);
        int signer = scenario.shard.getLeader();
        scenario.shard.setLies(Set.of(Lie.VOTE_FOR_ALL));
        Set<Checkpoint> signed = new HashSet<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == signer && message instanceof TentativeCheckpointVote vote) {
                signed.add(vote.checkpoint());
            }
            return recipient == signer || !(message instanceof Prepare);
        });
        scenario.runFor(1000);
        long certifiedHeight = scenario.shard.getNewestHeader().height();
        signed.removeIf(checkpoint -> checkpoint.height() <= certifiedHeight);
        assertThat(signed).isNotEmpty();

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
        assertThat(signed).noneMatch(checkpoint -> logged.contains(checkpoint.headerHash()));
    }
}
