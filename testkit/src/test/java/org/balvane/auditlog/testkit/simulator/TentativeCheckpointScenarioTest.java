package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.TentativeCheckpointVote;
import org.balvane.auditlog.format.Checkpoint;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;

/** Checkpoint signatures that travel with the commit vote. */
class TentativeCheckpointScenarioTest {
    @Test
    void tentativeVotesAloneCertifyBlocks() {
        Scenario scenario = Scenario.start(7);

        scenario.network.setFilter(
                (_, _, message) -> !(message instanceof Commit || message instanceof CheckpointVote));

        scenario.assertStableFor(5000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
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
