package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, lost and copied disks, and configuration changes. */
class RestartTrapTest {
    @Test
    void fullRestartResumesInANewTerm() {
        Scenario scenario = Scenario.start(7);

        scenario.restartAll();

        assertThat(scenario.waitForReceipt()).isLessThan(3000);
        assertThat(scenario.getTerm()).isGreaterThan(1);
    }

    @Test
    void emptyDiskDoesNotCountTowardAQuorum() {
        Scenario scenario = Scenario.start(4);
        scenario.shard.wipeDisk(0);
        scenario.shard.crash(1);

        scenario.shard.start(0);
        scenario.runFor(10_000);
        assertThat(scenario.getStatus(0).recovered()).isFalse();
        assertThat(scenario.shard.hasNewReceipt()).isFalse();

        scenario.simulation.healAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 45})
    void restoredAndClonedLeadersAreNotBanned(int memberCount) {
        Scenario scenario = Scenario.start(memberCount);
        int restored = scenario.shard.getLeader();
        DiskImage backup = scenario.shard.getDisk(restored).copy();
        scenario.runFor(2000);
        scenario.shard.replaceDisk(restored, backup);
        scenario.shard.start(restored);
        scenario.waitUntil(() -> scenario.getTerm() > 1);

        scenario.shard.startClone(scenario.shard.getLeader());
        scenario.runFor(5000);

        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getNewestHeader().summary().banned()).isEmpty();
    }

    @Test
    void rolledBackFollowerMakesTheLeaderRenewItsTerm() {
        Scenario scenario = Scenario.start(4);
        int follower = scenario.getFollower();

        scenario.shard.wipeDisk(follower);
        scenario.shard.start(follower);

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().handover() == Handover.ROLLBACK);
    }

    /** Damage to blocks that were synced after the last vote state looks like a torn write, so the disk seems intact. */
    @Test
    void peersRevealTheLossOfAPreparedBlockThatNoLockCovers() {
        Scenario scenario = Scenario.start(4);
        int follower = scenario.getFollower();
        scenario.network.setFilter((_, recipient, message) -> recipient != follower || message instanceof Proposal);
        scenario.runFor(20);
        DiskImage withoutTail = scenario.shard.getDisk(follower).copy();
        scenario.runFor(600);
        scenario.network.setFilter(null);

        scenario.shard.replaceDisk(follower, withoutTail);
        scenario.shard.start(follower);

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().handover() == Handover.ROLLBACK);
    }

    @Test
    void nodeWhoseHistoryIsPrunedEverywhereContinuesFromASnapshot() {
        Settings settings = Scenario.createSettings(4);
        settings.retainedBlockCount = 8;
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        scenario.runFor(20_000);

        scenario.shard.start(follower);

        assertThat(scenario.waitUntil(() -> scenario.getStatus(follower).recovered()))
                .isLessThan(3000);
        assertThat(scenario.read(follower)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 45})
    void keysRotateWithExactlyAQuorumUp(int memberCount) {
        Scenario scenario = Scenario.start(memberCount);
        scenario.getFollowers(memberCount - scenario.settings.getQuorum()).forEach(scenario.shard::crash);

        scenario.simulation.rotateKeys(MemberSet.ofAll(memberCount));

        assertThat(scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1))
                .isLessThan(10_000);
        scenario.simulation.healAndVerify();
    }

    @Test
    void laterTermCarriesTheVotesForAnEpochsLastBlock() {
        Scenario scenario = Scenario.start(4);
        scenario.network.setFilter((sender, recipient, message) -> !Scenario.isCommitVote(message, 1));

        scenario.simulation.rotateKeys(MemberSet.ofAll(4));

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 1);
        scenario.simulation.healAndVerify();
        assertThat(scenario.shard.getDisk(0).getCommittedBlocks())
                .extracting(Block::header)
                .filteredOn(header -> header.epoch() == 0)
                .allMatch(header -> header.term() == 1);
    }
}
