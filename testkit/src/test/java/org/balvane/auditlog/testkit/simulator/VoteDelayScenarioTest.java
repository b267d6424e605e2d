package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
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
        int[] delaysMillis = Arrays.stream(followers)
                .skip(1)
                .map(observer::getVoteDelayMillis)
                .sorted()
                .toArray();
        // The threshold above which status names a member.
        int slowMillis = 2 * delaysMillis[delaysMillis.length / 2] + 50;
        assertThat(delaysMillis[0]).isPositive();
        assertThat(delaysMillis[delaysMillis.length - 1]).isLessThan(slowMillis);
        assertThat(observer.getVoteDelayMillis(leader)).isGreaterThan(slowMillis);
    }
}
