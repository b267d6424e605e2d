package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.consensus.Replica;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** How a node that is behind its shard treats clients, and how its peers treat it. */
class CatchUpScenarioTest {
    @Test
    void laggingNodeRefusesAppendsUntilItHasCaughtUp() {
        Scenario scenario = Scenario.start(7);
        int follower = scenario.getFollower();
        assertThat(scenario.getStatus(follower).available()).isTrue();

        scenario.shard.getNode(follower).setExtraSyncMillis(2000);
        scenario.waitUntil(() -> scenario.getStatus(follower).lagging());
        assertThat(scenario.getStatus(follower).recovered()).isTrue();
        assertThat(scenario.getStatus(follower).available()).isFalse();

        scenario.shard.heal();
        scenario.waitUntil(() -> scenario.getStatus(follower).available());
        assertThat(getHeight(scenario, follower))
                .isGreaterThanOrEqualTo(scenario.shard.getNewestHeader().height() - 2);
    }

    @Test
    void pauseOfEveryNodeIsNoLag() {
        Scenario scenario = Scenario.start(7);

        scenario.shard.getNodes().forEach(SimulatedNode::pause);
        scenario.runFor(3000);
        scenario.shard.getNodes().forEach(SimulatedNode::resume);

        assertThat(scenario.simulation.runUntil(
                        () -> scenario.shard.getNodes().stream()
                                .anyMatch(node -> node.getReplica().getStatus().lagging()),
                        3000))
                .isFalse();
    }

    @Test
    void laggingPeerIsReachableButNotVoting() {
        Scenario scenario = Scenario.start(7);
        int follower = scenario.getFollower();
        Replica leader = scenario.shard.getNode(scenario.shard.getLeader()).getReplica();
        assertThat(leader.getVotingPeers().size()).isEqualTo(6);

        scenario.shard.getNode(follower).setExtraSyncMillis(5000);
        scenario.runFor(4000);

        assertThat(leader.getStatus().reachablePeers()).contains(follower);
        assertThat(leader.getVotingPeers()).hasSize(5).doesNotContain(follower);
    }

    @Test
    void peerFarBehindGetsNoChunksUntilItHasCaughtUp() {
        Settings settings = Scenario.createSettings(7);
        settings.bundleIntervalMillis = 20;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        long crashHeight = scenario.shard.getNewestHeader().height();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > crashHeight + 200);
        List<Long> lagsAtChunks = new ArrayList<>();
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == follower && message instanceof Chunk) {
                lagsAtChunks.add(scenario.shard.getNewestHeader().height() - getHeight(scenario, follower));
            }
            return true;
        });

        scenario.shard.start(follower);
        scenario.waitUntil(() -> scenario.getStatus(follower).available());
        scenario.runFor(1000);

        assertThat(lagsAtChunks).isNotEmpty().allMatch(lag -> lag < 160);
    }

    @Test
    void nodesThatReturnTogetherShareOneFetchRate() {
        Settings settings = Scenario.createSettings(16);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 8;
        settings.maxBundleEntryCount = 1;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        settings.tuning = new Tuning(25, 64, false, Tuning.DEFAULT.maxUncodedFanOutBytes(), 10_000);
        Scenario scenario = new Scenario(settings);
        MemberSet returning = scenario.getFollowers(5);
        int observed = returning.toArray()[0];
        returning.forEach(scenario.shard::crash);
        scenario.runFor(6000);
        AtomicLong fetchedBytes = new AtomicLong();
        scenario.network.setFilter((_, recipient, message) -> {
            if (returning.contains(recipient) && message instanceof PayloadReply reply) {
                fetchedBytes.addAndGet(reply.payload().length());
            }
            return true;
        });

        returning.forEach(scenario.shard::start);
        scenario.runFor(500);

        // Together 192 MiB/s for 500 ms, and a burst of 100 ms.
        assertThat(fetchedBytes.get()).isBetween(40L << 20, 116L << 20);
        scenario.waitUntil(() -> scenario.getStatus(observed).available());
    }

    private static long getHeight(Scenario scenario, int member) {
        return scenario.shard
                .getNode(member)
                .getReplica()
                .getCheckpointedState()
                .getHeader()
                .height();
    }
}
