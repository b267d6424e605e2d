package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.EarlyPrepare;
import org.junit.jupiter.api.Test;

/** The transport puts the messages of one event into one batch, so a relay should leave together with its prepare vote. */
class RelayCoalescingScenarioTest {
    private static final int MEMBER_COUNT = 31;

    private final Scenario scenario = startScenario();
    private final int follower = scenario.getFollower();
    private final Map<Long, Long> relayMillisByHeight = new HashMap<>();
    private final Map<Long, Long> voteMillisByHeight = new HashMap<>();

    @Test
    void relayedChunkLeavesWithItsPrepareVote() {
        List<Long> leadsMillis = recordLeadsOfRelays();

        assertThat(Scenario.computePercentile(leadsMillis, 90)).isZero();
    }

    @Test
    void stalledDiskDelaysNoRelay() {
        scenario.shard.getNode(follower).setExtraSyncMillis(10_000);
        recordSendTimes(300);

        assertThat(voteMillisByHeight).hasSizeLessThan(2);
        assertThat(relayMillisByHeight).hasSizeGreaterThan(5);
    }

    /** The chunk would get the parity of the vote. */
    @Test
    void bareQuorumSendsVotesAndChunksApart() {
        scenario.getFollowers(scenario.settings.getFaultLimit() + 1)
                .without(follower)
                .forEach(scenario.shard::crash);
        scenario.runFor(1500);

        assertThat(Scenario.computePercentile(recordLeadsOfRelays(), 90)).isPositive();
    }

    private static Scenario startScenario() {
        Settings settings = Scenario.createSettings(MEMBER_COUNT);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        settings.bundleIntervalMillis = 20;
        settings.maxSyncMillis = 2;
        return new Scenario(settings);
    }

    /** Returns, for each block, how long before the vote the chunk left. */
    private List<Long> recordLeadsOfRelays() {
        recordSendTimes(2000);
        List<Long> leadsMillis = relayMillisByHeight.keySet().stream()
                .filter(voteMillisByHeight::containsKey)
                .map(height -> voteMillisByHeight.get(height) - relayMillisByHeight.get(height))
                .toList();
        assertThat(leadsMillis).hasSizeGreaterThan(10);
        return leadsMillis;
    }

    private void recordSendTimes(long durationMillis) {
        scenario.network.setFilter((sender, _, message) -> {
            if (sender == follower && message instanceof Chunk chunk) {
                relayMillisByHeight.putIfAbsent(chunk.header().header().height(), scenario.getTimeMillis());
            } else if (sender == follower && message instanceof EarlyPrepare vote) {
                voteMillisByHeight.putIfAbsent(vote.block().height(), scenario.getTimeMillis());
            }
            return true;
        });
        scenario.runFor(durationMillis);
    }
}
