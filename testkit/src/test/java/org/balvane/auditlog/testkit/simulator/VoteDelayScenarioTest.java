package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.replica.Replica;
import org.junit.jupiter.api.Test;

final class VoteDelayScenarioTest {
    @Test
    void leaderThatIsPausedMostOfTheTimeHasTheLongestVoteDelay() {
        Settings settings = Scenario.createSettings(7);
        settings.bundleIntervalMillis = 20;
        Scenario scenario = new Scenario(settings);
        int leader = scenario.shard.getLeader();
        int[] followers = scenario.getFollowers(6).toArray();

        for (int count = 0; count < 30; count++) {
            scenario.shard.getNode(leader).pause();
            scenario.runFor(300);
            scenario.shard.getNode(leader).resume();
            scenario.runFor(50);
        }

        Replica observer = scenario.shard.getNode(followers[0]).getReplica();
        for (int index = 1; index < followers.length; index++) {
            assertThat(observer.getVoteDelayMillis(followers[index])).isBetween(1, 100);
        }
        assertThat(observer.getVoteDelayMillis(leader)).isGreaterThan(200);
    }
}
