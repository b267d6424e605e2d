package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.RelayReport;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** The code rate, substitute relays and the relay budget, with 16 members: f is 5, and k is 11 of 15. */
final class RelayScenarioTest {
    private static final int MEMBER_COUNT = 16;
    private static final int FAULT_LIMIT = 5;
    private static final int DEFAULT_DATA_CHUNK_COUNT = 11;

    private final Scenario scenario = startScenario(Set.of());
    private final int leader = scenario.shard.getLeader();
    private final MemberSet followers = MemberSet.ofAll(MEMBER_COUNT).without(leader);
    private final MemberSet faulty = scenario.getFollowers(FAULT_LIMIT);
    private final int home = followers.subtract(faulty).toArray()[0];

    @Test
    void codeRateFallsWhileRelaysWithholdAndRecoversAfterwards() {
        assertThat(getDataChunkCount()).isEqualTo(DEFAULT_DATA_CHUNK_COUNT);

        scenario.network.setFilter((sender, _, message) -> !(faulty.contains(sender) && isRelayed(message)));
        scenario.assertStableFor(1000);
        for (int i = 0; i < 10; i++) {
            assertThat(getDataChunkCount()).isLessThan(followers.size() - FAULT_LIMIT);
            scenario.assertStableFor(500);
        }

        scenario.network.setFilter(null);
        scenario.assertStableFor(5000);
        assertThat(getDataChunkCount()).isEqualTo(DEFAULT_DATA_CHUNK_COUNT);
    }

    @Test
    void substitutesDeliverTheBlocksInFlightWhenRelaysCrash() {
        List<Long> latenciesMillis =
                Scenario.recordLatencies(List.of(scenario.shard.getWorkload().addProducer(home, 10)));
        scenario.network.setFilter((_, _, message) -> !(message instanceof ChunkReply));

        faulty.forEach(scenario.shard::crash);
        scenario.assertStableFor(2000);

        assertThat(Scenario.computePercentile(latenciesMillis, 99)).isLessThan(400);
    }

    @Test
    void falseChunksAreReportedAsAbsentWithoutWaitingForTheBlockToBeOverdue() {
        Scenario scenario = startScenario(Set.of(Property.NO_HONEST_BAN));
        long[] reportedMillis = {Long.MAX_VALUE};
        long[] corruptedMillis = {Long.MAX_VALUE};
        scenario.shard.getWorkload().addProducer(home, 10);
        scenario.network.setFilter((sender, recipient, message) -> {
            long now = scenario.shard.getTimeMillis();
            if (sender == home
                    && message instanceof RelayReport report
                    && faulty.subtract(report.absentRelays()).isEmpty()) {
                reportedMillis[0] = Math.min(reportedMillis[0], now);
            }
            if (recipient == home && faulty.contains(sender) && message instanceof Chunk chunk) {
                corruptedMillis[0] = Math.min(corruptedMillis[0], now);
                byte[] data = chunk.data().toByteArray();
                data[0] ^= 1;
                Chunk corrupted = new Chunk(chunk.header(), chunk.index(), chunk.proof(), Bytes.wrap(data));
                scenario.shard.getNode(home).receive(sender, corrupted);
                return false;
            }
            return true;
        });

        scenario.runFor(1000);

        assertThat(reportedMillis[0] - corruptedMillis[0]).isLessThan(70);
    }

    @Test
    void falseReportsNeitherLowerTheCodeRateNorStartSubstitutes() {
        List<Chunk> substitutedChunks = new ArrayList<>();
        scenario.network.setFilter((sender, recipient, message) -> {
            if (sender == leader
                    && message instanceof Chunk chunk
                    && chunk.index() != (recipient < leader ? recipient : recipient - 1)) {
                substitutedChunks.add(chunk);
            }
            return true;
        });

        for (int i = 0; i < 20; i++) {
            for (int member : faulty) {
                scenario.shard.getNode(leader).receive(member, new RelayReport(0, followers.subtract(faulty)));
            }
            scenario.assertStableFor(100);
            assertThat(getDataChunkCount()).isEqualTo(DEFAULT_DATA_CHUNK_COUNT);
        }

        assertThat(substitutedChunks).isEmpty();
    }

    @Test
    void memberThatForwardsMostEntriesRelaysFewerChunks() {
        scenario.shard.getWorkload().addProducer(home, 2);
        scenario.runFor(1000);
        int[] relayedCounts = new int[MEMBER_COUNT];
        scenario.network.setFilter((sender, _, message) -> {
            relayedCounts[sender] += isRelayed(message) ? 1 : 0;
            return true;
        });

        scenario.assertStableFor(2000);

        assertThat(relayedCounts[home]).isLessThan(relayedCounts[faulty.toArray()[0]] * 2 / 3);
    }

    private static Scenario startScenario(Set<Property> uncheckedProperties) {
        Settings settings = Scenario.createSettings(MEMBER_COUNT);
        settings.properties.removeAll(uncheckedProperties);
        settings.tuning = Scenario.CODING_EVERY_BLOCK;
        settings.network = NetworkProfile.WAN.withLossRate(0);
        Scenario scenario = new Scenario(settings);
        scenario.runFor(2000);
        return scenario;
    }

    private static boolean isRelayed(Message message) {
        return message instanceof Chunk;
    }

    private int getDataChunkCount() {
        return scenario.shard.getNewestHeader().payload().dataChunkCount();
    }
}
