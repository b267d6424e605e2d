package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.balvane.auditlog.consensus.message.EscrowCommit;
import org.balvane.auditlog.consensus.message.EscrowPads;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commit votes carry encrypted checkpoint signatures, and plain checkpoint votes are the fallback. */
class EscrowScenarioTest {
    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 10})
    void commitVotesAloneCertifyBlocksAcrossBatchesOfPads(int memberCount) {
        Scenario scenario = new Scenario(createBusySettings(memberCount));

        assertCommitVotesSuffice(scenario);
    }

    @Test
    void restartedNodeRejoinsTheEscrowOfItsTerm() {
        Scenario scenario = new Scenario(createBusySettings(4));
        int[] followers = scenario.getFollowers(2).toArray();
        scenario.shard.crash(followers[0]);
        scenario.shard.start(followers[0]);
        scenario.runFor(1500);

        scenario.shard.crash(followers[1]);

        assertCommitVotesSuffice(scenario);
    }

    @Test
    void oneMemberWithFalseSeedsAndPadsDoesNotForceTheFallback() {
        Settings settings = createBusySettings(10);
        settings.liars = Scenario.findCandidates(settings, 5, 1);
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.FALSE_ESCROW));

        assertCommitVotesSuffice(scenario);
    }

    @Test
    void mostLiarsWithFalseSeedsAndPadsEndNoTermAndStopNoReceipt() {
        Settings settings = createBusySettings(10);
        settings.liars = Scenario.findCandidates(settings, 5, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.FALSE_ESCROW));

        scenario.assertStableFor(5000);
        assertAllNodesKeepUp(scenario);
    }

    @Test
    void nodeThatCannotDecryptGetsPlainVotesAndTheOthersNone() {
        Scenario scenario = Scenario.start(10);
        int victim = scenario.getFollower();
        Map<Boolean, Integer> plainCountsByIsVictims = new HashMap<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (message instanceof CheckpointVote && sender != victim) {
                plainCountsByIsVictims.merge(recipient == victim, 1, Integer::sum);
            }
            if (recipient == victim && message instanceof EscrowCommit vote) {
                scenario.shard.getNode(victim).receive(sender, new Commit(vote.block()));
                return false;
            }
            return !(message instanceof RangeMessage);
        });

        scenario.assertStableFor(3000);

        assertAllNodesKeepUp(scenario);
        assertThat(plainCountsByIsVictims.getOrDefault(false, 0)).isLessThan(plainCountsByIsVictims.get(true));
    }

    /** The checker of {@link Property#ESCROW_SECRECY} watches the greatest number of pads that liars can get for a replaced block. */
    @Test
    void blockWith14HonestVotesBeside14LiarsIsReplacedAndStaysSecret() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 25, 14);
        Scenario scenario = new Scenario(settings);
        MemberSet lockers = scenario.getFollowers(13).with(scenario.shard.getLeader());
        int follower =
                MemberSet.ofAll(45).subtract(lockers).subtract(settings.liars).toArray()[0];
        Map<BlockId, MemberSet> votersByBlock = new HashMap<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (message instanceof EscrowCommit vote) {
                votersByBlock.merge(vote.block(), MemberSet.of(sender), MemberSet::union);
            }
            return lockers.contains(recipient) || !(message instanceof Prepare || message instanceof EarlyPrepare);
        });
        scenario.waitUntil(() -> votersByBlock.containsValue(lockers) && votersByBlock.size() > 1);
        scenario.runFor(100);
        votersByBlock.values().removeIf(voters -> !voters.equals(lockers));
        BlockId locked = votersByBlock.keySet().stream().max(BlockId.ORDER).orElseThrow();

        scenario.network.isolate(lockers);
        scenario.waitUntil(() -> scenario.getStatus(follower).term() > locked.term());
        scenario.network.setFilter(null);

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > locked.height());
        scenario.runFor(500);
        assertThat(scenario.shard.getDisk(follower).getCommittedBlocks())
                .filteredOn(block -> block.header().height() == locked.height())
                .singleElement()
                .matches(block -> block.header().term() > locked.term());
    }

    @Test
    void olderLedgerVersionGetsNoEscrowMessage() {
        Settings settings = createBusySettings(4);
        settings.initialLedgerVersion = 3;
        Simulation simulation = new Simulation(settings);
        Set<Class<? extends Message>> types = new HashSet<>();
        simulation.getShards().getFirst().getNetwork().setFilter((_, _, message) -> {
            types.add(message.getClass());
            return true;
        });

        new Scenario(simulation).runFor(2000);

        assertThat(types).contains(Commit.class).doesNotContain(EscrowPads.class, EscrowCommit.class);
    }

    private static Settings createBusySettings(int memberCount) {
        Settings settings = Scenario.createSettings(memberCount);
        settings.bundleIntervalMillis = 20;
        settings.encodesMessages = true;
        return settings;
    }

    private static void assertCommitVotesSuffice(Scenario scenario) {
        long height = scenario.shard.getNewestHeader().height();
        scenario.network.setFilter(
                (_, _, message) -> !(message instanceof CheckpointVote || message instanceof RangeMessage));

        scenario.assertStableFor(10_000);

        assertThat(scenario.shard.getNewestHeader().height()).isGreaterThan(height + 2 * EscrowPads.HEIGHT_COUNT);
        assertAllNodesKeepUp(scenario);
    }

    private static void assertAllNodesKeepUp(Scenario scenario) {
        long height = scenario.shard.getNewestHeader().height();
        scenario.runFor(500);
        assertThat(scenario.shard.getNodes())
                .filteredOn(node -> node.isRunning() && node.isHonest())
                .allMatch(node -> node.getCheckpointedHeader().height() > height);
    }
}
