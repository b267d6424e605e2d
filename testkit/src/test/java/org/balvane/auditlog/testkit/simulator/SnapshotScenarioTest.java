package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.HistoryMissing;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.SnapshotReply;
import org.balvane.auditlog.consensus.message.SnapshotRequest;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.MemberSignatures;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.format.Snapshot;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** All keys have been rotated, and one member has obtained a quorum of the retired ones. */
    @Test
    void snapshotSignedByRetiredKeysIsRefused() {
        Settings settings = Scenario.createSettings(7);
        settings.liars = Scenario.findCandidates(settings, 5, 1);
        Scenario scenario = new Scenario(settings);
        SimulatedNode liar = scenario.shard.getNode(settings.liars.toArray()[0]);
        long forgedHeight = 1L << 40;
        Snapshot forged = forgeSnapshot(scenario, liar.getReplica(), forgedHeight);
        scenario.simulation.rotateKeys(MemberSet.ofAll(7));
        scenario.runFor(5000);
        SimulatedNode victim = scenario.shard.getNode(scenario.getFollower());
        assertThat(victim.getCheckpointedHeader().epoch()).isEqualTo(1);
        AtomicInteger requestCount = new AtomicInteger();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == victim.getMember() && recipient == liar.getMember() && message instanceof SnapshotRequest) {
                requestCount.incrementAndGet();
            }
            return recipient != victim.getMember();
        });
        for (int attempt = 0; attempt < 1000 && requestCount.get() == 0; attempt++) {
            victim.receive(
                    liar.getMember(),
                    new Status(liar.getBootId(), 1, scenario.getTerm(), true, forgedHeight, forgedHeight));
            victim.receive(
                    liar.getMember(),
                    new HistoryMissing(victim.getCheckpointedHeader().height() + 1));
            scenario.runFor(10);
        }
        assertThat(requestCount).hasPositiveValue();

        victim.receive(liar.getMember(), new SnapshotReply(forged));
        scenario.runFor(500);

        assertThat(victim.getCheckpointedHeader().epoch()).isEqualTo(1);
        scenario.simulation.healAndVerify();
    }

    @Test
    void nodeFarBehindInAnEarlierEpochTakesASnapshot() {
        Settings settings = Scenario.createSettings(7);
        settings.bundleIntervalMillis = 20;
        settings.tuning = new Tuning(0, 64, Tuning.DEFAULT.maxUncodedFanOutBytes(), 200);
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        scenario.simulation.rotateKeys(MemberSet.of(scenario.shard.getLeader()));
        long crashHeight = scenario.shard.getNewestHeader().height();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > crashHeight + 400);
        scenario.simulation.rotateKeys(MemberSet.of(scenario.shard.getLeader()));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 2);
        AtomicInteger payloadCount = new AtomicInteger();
        scenario.network.setFilter((_, recipient, message) -> {
            payloadCount.addAndGet(recipient == follower && message instanceof PayloadReply ? 1 : 0);
            return true;
        });

        scenario.shard.start(follower);
        scenario.waitUntil(() -> scenario.getStatus(follower).available());

        assertThat(payloadCount).hasValueLessThan(200);
    }

    /** The node may be one of the few that have the blocks, and a snapshot would drop them from its history. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void snapshotOfAStoredBlockCommitsThatBlock(boolean hasStoredDescendants, boolean usesEscrow) {
        Scenario scenario = Scenario.start(Scenario.createSettings(4), usesEscrow);
        SimulatedNode node = scenario.shard.getNode(scenario.getFollower());
        AtomicBoolean isSnapshotSent = new AtomicBoolean();
        AtomicBoolean isShardStalled = new AtomicBoolean();
        scenario.filterSignatures((_, recipient, message) -> {
            if (message instanceof SnapshotReply) {
                isSnapshotSent.set(true);
            }
            return (recipient != node.getMember() && !isShardStalled.get())
                    || !(message instanceof CheckpointVote || message instanceof RangeMessage);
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

    /** Returns the state of {@code replica} under a header at {@code height}, signed by a quorum of the first epoch's keys. */
    private static Snapshot forgeSnapshot(Scenario scenario, Replica replica, long height) {
        Snapshot genuine = replica.getCheckpointedState()
                .toSnapshot(Objects.requireNonNull(replica.getCheckpoint()).signatures());
        BlockHeader header = genuine.header();
        BlockHeader forged = new BlockHeader(
                header.origin(),
                header.leadership(),
                height,
                header.parentHash(),
                header.payload(),
                header.summary(),
                header.handover());
        Map<Integer, Signature> signatures = new TreeMap<>();
        for (int member = 0; member < scenario.settings.getQuorum(); member++) {
            Signer key =
                    scenario.simulation.getConsortium().getSigningKeys(member).getFirst();
            signatures.put(member, key.sign(forged.toCheckpoint().getSignedMessage()));
        }
        return new Snapshot(
                new CertifiedHeader(forged, MemberSignatures.of(signatures)),
                genuine.frontier(),
                genuine.configurations(),
                genuine.state());
    }
}
