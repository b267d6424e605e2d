package org.balvane.auditlog.node.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.Revocation;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.TestCluster;
import org.balvane.auditlog.ledger.TestChain;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CrossShardRelayTest {
    private static final int MEMBER = 2;

    private final TestCluster cluster = new TestCluster(4, 2);
    private final List<TestNode> nodes = List.of(new TestNode(0), new TestNode(1));
    private final TestNode source = nodes.get(0);
    private final TestNode target = nodes.get(1);

    private final class TestNode implements CrossShardRelay.Host {
        final int shard;
        final TestChain chain;
        final CrossShardRelay relay;
        final List<ControlRecord> submitted = new ArrayList<>();
        final List<Evidence> evidence = new ArrayList<>();
        final List<Revocation> revocations = new ArrayList<>();
        int leader = -1;

        TestNode(int shard) {
            this.shard = shard;
            chain = new TestChain(cluster, shard);
            relay = new CrossShardRelay(MEMBER, shard, this);
        }

        CertifiedHeader checkpoint(Block block) {
            CertifiedHeader certified = chain.certify(block.header().height());
            relay.onCheckpoint(List.of(block), certified);
            return certified;
        }

        @Override
        public void sendToSibling(int recipient, SiblingMessage message) {
            nodes.get(recipient)
                    .relay
                    .onSiblingMessage(shard, SiblingMessage.CODEC.decode(SiblingMessage.CODEC.encode(message)));
        }

        @Override
        public void submitRecord(ControlRecord record) {
            submitted.add(record);
        }

        @Override
        public List<Revocation> getRevocations() {
            return revocations;
        }

        @Override
        public void restoreRevocation(Revocation revocation) {
            revocations.add(revocation);
        }

        @Override
        public int getLeader() {
            return leader;
        }

        @Override
        public ConfigurationChain getConfigurations() {
            return chain.getState().getConfigurations();
        }

        @Override
        public List<Evidence> getEvidence() {
            return evidence;
        }
    }

    @BeforeEach
    void exchangeCheckpoints() {
        nodes.forEach(node -> node.checkpoint(node.chain.appendEntries(1, 10)));
        runRounds(1);
    }

    /** Runs the target first, so that the source acts on its newest checkpoint. */
    private void runRounds(int roundCount) {
        target.submitted.clear();
        for (int round = 0; round < roundCount; round++) {
            target.relay.runRound();
            source.relay.runRound();
        }
    }

    @Test
    void offersEvidenceUntilTheSiblingsLogHoldsIt() {
        Evidence evidence = source.chain.createEvidence(3);
        source.evidence.add(evidence);
        runRounds(2);
        assertThat(target.submitted).containsExactly(evidence, evidence);

        target.checkpoint(target.chain.appendRecords(List.of(evidence)));
        runRounds(2);
        assertThat(target.submitted).isEmpty();
    }

    @Test
    void offersConfigurationUntilTheSiblingIsInItsEpoch() {
        source.checkpoint(
                source.chain.activateConfiguration(cluster.chain.getNewest().members(), List.of()));
        SignedConfiguration successor =
                source.getConfigurations().getSuccessors().getFirst();
        runRounds(2);
        assertThat(target.submitted).containsExactly(successor, successor);

        target.chain.appendRecords(List.of(successor));
        target.checkpoint(target.chain.startTerm(0));
        runRounds(2);
        assertThat(target.submitted).isEmpty();
    }

    @Test
    void sendsRevocationsOnceToAShardThatARecoveryRestarts() {
        source.revocations.add(source.chain.signRevocation(new ClientId(1, 7)));
        runRounds(1);
        assertThat(target.revocations).isEmpty();

        source.checkpoint(source.chain.appendRecords(List.of(target.chain.signRecovery(0))));
        runRounds(2);

        assertThat(target.revocations).isEqualTo(source.revocations).hasSize(1);
    }

    @Test
    void leaderAnchorsOnlyAShardThatGrew() {
        target.leader = MEMBER;
        runRounds(CrossShardRelay.ANCHOR_ROUND_COUNT);
        Anchor anchor =
                new Anchor(source.chain.certify(source.chain.getHeight()).toCertifiedCheckpoint());
        assertThat(target.submitted).containsExactly(anchor);

        target.checkpoint(target.chain.appendRecords(List.of(anchor)));
        source.checkpoint(source.chain.appendRecords(List.of()));
        runRounds(3 * CrossShardRelay.ANCHOR_ROUND_COUNT);
        assertThat(target.submitted).isEmpty();

        CertifiedHeader grown = source.checkpoint(source.chain.appendEntries(1, 10));
        runRounds(1 + CrossShardRelay.ANCHOR_ROUND_COUNT);
        assertThat(target.submitted).containsExactly(new Anchor(grown.toCertifiedCheckpoint()));
    }

    @Test
    void followerAnchorsIfTheLeaderDoesNot() {
        target.leader = MEMBER - 1;
        runRounds(CrossShardRelay.ANCHOR_ROUND_COUNT);
        assertThat(target.submitted).isEmpty();
        runRounds(CrossShardRelay.FOLLOWER_ROUND_COUNT);
        assertThat(target.submitted).singleElement().isInstanceOf(Anchor.class);
    }
}
