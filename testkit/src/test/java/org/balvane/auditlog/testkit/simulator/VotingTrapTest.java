package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.consensus.message.CheckpointVote;
import org.balvane.auditlog.consensus.message.CommitVote;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.RangeMessage;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases in which a plausible variant of the voting and election rules loses an entry or stalls. */
class VotingTrapTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockCommittedByOneNodeSurvivesTheLeaderChange(boolean usesEscrow) {
        Scenario scenario = Scenario.start(Scenario.createSettings(4), usesEscrow);
        int leader = scenario.shard.getLeader();
        long height = scenario.shard.getNewestHeader().height();
        scenario.filterSignatures((sender, recipient, message) -> switch (message) {
            case CheckpointVote _ -> recipient == leader;
            case RangeMessage _ -> false;
            default -> true;
        });
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > height + 2);
        BlockHeader exposed = scenario.shard.getNewestHeader();
        int follower = scenario.getFollower();
        assertThat(scenario.shard.getNode(follower).getCheckpointedHeader().height())
                .isLessThan(exposed.height());

        MemberSet.ofAll(4).forEach(scenario.shard::crash);
        scenario.network.setFilter(null);
        MemberSet.ofAll(4).without(leader).forEach(scenario.shard::start);
        scenario.waitForReceipt();

        assertThat(scenario.shard.getDisk(follower).getCommittedBlocks())
                .extracting(Block::header)
                .contains(exposed);
    }

    @Test
    void reorderedCertificatesNeverLowerALock() {
        Settings settings = Scenario.createSettings(4);
        settings.bundleIntervalMillis = 10;
        Scenario scenario = new Scenario(settings);
        BlockId[] locks = new BlockId[4];
        scenario.network.setProfile(new NetworkProfile(false, 300, 0, true, 0.2, 0, 0));
        scenario.network.setFilter((sender, recipient, message) -> {
            if (message instanceof CommitVote vote) {
                BlockId block = vote.block();
                assertThat(locks[sender] == null || !locks[sender].isAfter(block))
                        .isTrue();
                locks[sender] = block;
            }
            return true;
        });

        scenario.runFor(10_000);

        assertThat(locks).doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(classes = {Proposal.class, Prepare.class, CommitVote.class, CheckpointVote.class, Forward.class})
    void briefLossOfOneMessageTypeDoesNotEndTheTermOfABareQuorum(Class<?> type) {
        Scenario scenario = Scenario.start(4);
        scenario.shard.crash(scenario.getFollower());

        scenario.network.setFilter((sender, recipient, message) -> !type.isInstance(message));
        scenario.runFor(400);
        scenario.network.setFilter(null);

        scenario.assertStableFor(3000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
    }

    @Test
    void followerThatTheLeaderStarvesPullsBlocksFromPeers() {
        Settings settings = Scenario.createSettings(7);
        settings.maxEntryBytes = 64 * 1024;
        Scenario scenario = new Scenario(settings);
        int starved = scenario.getFollower();

        scenario.network.cut(MemberSet.of(scenario.shard.getLeader()), MemberSet.of(starved));

        scenario.assertStableFor(20_000);
        assertThat(scenario.read(starved)).isTrue();
        assertThat(scenario.getStanding(starved).score()).isEqualTo(100);
    }

    @Test
    void minorityNeverRaisesTheTerm() {
        Scenario scenario = Scenario.start(7);
        MemberSet minority = scenario.getFollowers(2);
        scenario.network.setFilter(
                (sender, recipient, message) -> !minority.contains(recipient) || message instanceof Status);
        scenario.assertStableFor(20_000);

        scenario.shard.heal();

        scenario.assertStableFor(3000);
    }

    @Test
    void suspicionsFromDifferentTimesDoNotAddUp() {
        Scenario scenario = Scenario.start(4);
        Set<Integer> suspecters = new HashSet<>();

        for (int follower : scenario.getFollowers(3)) {
            scenario.network.setFilter((sender, recipient, message) -> {
                if (message instanceof Suspicion) {
                    suspecters.add(sender);
                }
                return recipient != follower || message instanceof Status;
            });
            scenario.assertStableFor(2000);
            // A peer whose last votes it missed looks like a straggler, for which it waits longer.
            assertThat(scenario.waitUntil(() -> suspecters.contains(follower))).isLessThan(5000);
            scenario.network.setFilter(null);
            scenario.assertStableFor(3000);
        }

        assertThat(suspecters).hasSize(3);
        assertThat(scenario.getTerm()).isOne();
    }

    @Test
    void leaderThatOnlySendsItsStatusIsDeposedAndGetsAStrike() {
        Scenario scenario = Scenario.startWithLiars(4, 1);
        int liar = scenario.shard.getLeader();

        scenario.shard.setLies(Set.of(Lie.SILENCE));

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > 1)).isLessThan(2500);
        assertThat(scenario.getStanding(liar).strikes()).isEqualTo(1);
    }

    @Test
    void handoverThatTheSuccessorCommitsIsNoStrike() {
        Scenario scenario = Scenario.start(4);
        int leader = scenario.shard.getLeader();
        scenario.network.setFilter((sender, recipient, message) -> !Scenario.isCommitVote(message, 1));

        scenario.handOver();

        scenario.waitUntil(() -> scenario.getTerm() > 1);
        assertThat(scenario.getStanding(leader).strikes()).isZero();
    }

    @Test
    void deposedLeaderRefusesReads() {
        Scenario scenario = Scenario.start(4);
        int leader = scenario.shard.getLeader();

        scenario.network.isolate(MemberSet.of(leader));

        assertThat(scenario.read(leader)).isFalse();
        scenario.waitForReceipt();
        assertThat(scenario.read(leader)).isFalse();
    }

    @Test
    void wrongWallClocksDecideNothing() {
        Scenario scenario = Scenario.start(4);
        long timeMillis = scenario.shard.getNode(0).getWallClockMillis();

        scenario.shard.getNodes().forEach(node -> node.setWallClockOffsetMillis(-node.getMember() * 86_400_000L));

        scenario.assertStableFor(20_000);
        assertThat(scenario.shard.getNewestHeader().summary().eligible().size()).isEqualTo(4);
        assertThat(scenario.shard.getNewestHeader().summary().timeMillis()).isLessThan(timeMillis + 20_000);
    }
}
