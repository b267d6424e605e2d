package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** Delay must not create traffic: each of these loops once kept a busy shard congested (journal/busy-hosts.md). */
class CongestionScenarioTest {
    @Test
    void peersSendNoCopyOfAnEscalationThatTheLeaderHas() {
        Scenario scenario = Scenario.start(16);
        int home = scenario.getFollower();
        AtomicInteger copyCount = new AtomicInteger();
        SimulatedProducer producer = scenario.shard.getWorkload().addProducer(home, 400);
        scenario.network.setFilter((sender, _, message) -> {
            if (message instanceof Forward forward
                    && forward.bundle().getProducer().equals(producer.getId())) {
                copyCount.addAndGet(sender == home ? 0 : 1);
                return false;
            }
            return true;
        });
        long startMillis = scenario.getTimeMillis();

        scenario.assertStableFor(2500);

        assertThat(producer.hasReceiptSince(startMillis)).isTrue();
        assertThat(copyCount).hasValue(0);
    }

    @Test
    void peersOfferAnEscalationThatDidNotReachTheLeader() {
        Scenario scenario = Scenario.start(16);
        int home = scenario.getFollower();
        int leader = scenario.shard.getLeader();
        List<Long> latenciesMillis =
                Scenario.recordLatencies(List.of(scenario.shard.getWorkload().addProducer(home, 400)));
        scenario.network.setFilter((sender, recipient, message) -> sender != home
                || recipient != leader
                || !(message instanceof Forward || message instanceof Escalation));

        assertThat(scenario.assertNoElectionFor(8000)).isOne();

        assertThat(latenciesMillis).isNotEmpty();
        assertThat(latenciesMillis.getFirst()).isLessThan(2500);
    }

    @Test
    void nodeWithSlowRepliesRequestsMostPayloadsOnce() {
        Settings settings = Scenario.createSettings(7);
        settings.bundleIntervalMillis = 100;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        Scenario scenario = new Scenario(settings);
        int follower = scenario.getFollower();
        scenario.shard.crash(follower);
        scenario.runFor(20_000);
        List<Long> heights = new ArrayList<>();
        scenario.network.setExtraDelayMillis(follower, 600);
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == follower && message instanceof PayloadReply reply) {
                heights.add(reply.header().header().height());
            }
            return true;
        });

        scenario.shard.start(follower);
        scenario.waitUntil(() -> heights.size() >= 300);

        assertThat(heights.stream().distinct().count()).isGreaterThan(240);
    }

    @Test
    void blocksAreRarerWhileSeveralPeersLag() {
        Settings settings = Scenario.createSettings(16);
        settings.bundleIntervalMillis = 4;
        settings.tuning = Scenario.createFixedIntervalTuning(8);
        Scenario scenario = new Scenario(settings);
        long usualCount = countBlocksPerSecond(scenario);

        scenario.getFollowers(2)
                .forEach(member -> scenario.shard.getNode(member).setExtraSyncMillis(5000));
        scenario.runFor(1000);

        assertThat(countBlocksPerSecond(scenario)).isBetween(usualCount / 5, usualCount / 2);
    }

    @Test
    void stragglerDoesNotLimitTheThroughput() {
        Settings settings = Scenario.createSettings(7);
        settings.network = NetworkProfile.WAN.withLossRate(0);
        settings.producerCount = 4;
        settings.bundleIntervalMillis = 8;
        settings.maxEntryBytes = 100_000;
        Scenario scenario = new Scenario(settings);
        scenario.shard.getNode(scenario.getFollower()).setExtraSyncMillis(10_000);
        scenario.runFor(3000);
        Map<Long, Integer> lengthByHeight = new HashMap<>();
        scenario.network.setFilter((_, _, message) -> {
            if (message instanceof Chunk chunk) {
                BlockHeader header = chunk.header().header();
                lengthByHeight.put(header.height(), header.payload().length());
            }
            return true;
        });

        scenario.assertStableFor(2000);

        assertThat(lengthByHeight.values().stream().mapToInt(Integer::intValue).sum() / 2)
                .as("bytes per second")
                .isGreaterThan(32_000_000);
    }

    @Test
    void leaderRepairsALostBlockWithOneChunkPerFollower() {
        Settings settings = Scenario.createSettings(16);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        Scenario scenario = new Scenario(settings);
        int leader = scenario.shard.getLeader();
        MemberSet supplied = scenario.getFollowers(2);
        long lostHeight = scenario.shard.getNewestHeader().height() + 3;
        Set<Integer> droppedRecipients = new HashSet<>();
        AtomicInteger replyCount = new AtomicInteger();
        scenario.network.setFilter((sender, recipient, message) -> {
            replyCount.addAndGet(sender == leader && message instanceof ChunkReply ? 1 : 0);
            return sender != leader
                    || supplied.contains(recipient)
                    || !(message instanceof Chunk chunk
                            && chunk.header().header().height() == lostHeight)
                    || !droppedRecipients.add(recipient);
        });

        scenario.assertStableFor(3000);

        assertThat(droppedRecipients).hasSize(13);
        assertThat(scenario.shard.getNewestHeader().height()).isGreaterThan(lostHeight);
        assertThat(replyCount).hasValueLessThan(15);
    }

    private static long countBlocksPerSecond(Scenario scenario) {
        long height = scenario.shard.getNewestHeader().height();
        scenario.assertStableFor(1000);
        return scenario.shard.getNewestHeader().height() - height;
    }
}
