package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.consensus.safety.VoteState;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Committee;
import org.balvane.auditlog.format.PrepareCertificate;
import org.balvane.auditlog.format.Signature;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Votes are counted before they are verified, so a false signature must not reach a certificate. */
class VoteSignatureScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void invalidSignatureOfTheFirstVoterIsLeftOutOfTheCertificate(boolean isPrepare) {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        int liar = scenario.settings.liars.toArray()[0];
        int follower = scenario.getFollower();
        Replica replica = scenario.shard.getNode(follower).getReplica();
        List<BlockHeader> proposed = new ArrayList<>();
        scenario.network.setFilter((_, _, message) -> !(message instanceof Proposal proposal)
                || proposed.add(proposal.header().header()));
        scenario.waitUntil(() -> !proposed.isEmpty());
        BlockHeader header = proposed.getFirst();
        Signature invalid = scenario.simulation
                .getConsortium()
                .getSigningKeys(liar)
                .getFirst()
                .sign(Bytes.EMPTY);

        replica.onMessage(
                liar,
                isPrepare
                        ? new Prepare(header.computeId(), invalid)
                        : new CheckpointVote(header.toCheckpoint(), invalid));

        Committee committee = replica.getCheckpointedState().getConfigurations().getCommittee(0);
        scenario.waitUntil(() -> {
            PrepareCertificate lock = VoteState.decode(
                            scenario.shard.getDisk(follower).getVoteState())
                    .lock();
            assertThatCode(() -> {
                        Objects.requireNonNull(lock).verify(committee);
                        Objects.requireNonNull(replica.getCheckpoint()).verify(committee);
                    })
                    .doesNotThrowAnyException();
            return replica.getCheckpointedState().getHeader().height() >= header.height();
        });
        scenario.assertStableFor(1000);
    }
}
