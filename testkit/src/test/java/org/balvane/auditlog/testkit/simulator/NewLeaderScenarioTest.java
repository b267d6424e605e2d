package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.Prepare;
import org.junit.jupiter.api.Test;

/** What a healthy leader inherits must not use up the first deadlines of its term. */
class NewLeaderScenarioTest {
    @Test
    void blockTimesOfTheEarlierTermDoNotDelayTheSecondBlock() {
        Scenario scenario = Scenario.start(7);
        int successor = scenario.shard.getNextCandidates(1).toArray()[0];
        long term = scenario.getTerm();
        scenario.shard.getNodes().forEach(node -> node.setExtraSyncMillis(1000));
        scenario.assertStableFor(6000);
        scenario.shard.heal();
        List<Long> heights = new ArrayList<>();
        List<Long> preparedMillis = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (sender == successor
                    && message instanceof Prepare prepare
                    && prepare.block().term() > term
                    && !heights.contains(prepare.block().height())) {
                heights.add(prepare.block().height());
                preparedMillis.add(scenario.getTimeMillis());
            }
            return true;
        });

        scenario.handOver();
        scenario.waitUntil(() -> preparedMillis.size() >= 2);

        assertThat(preparedMillis.get(1) - preparedMillis.get(0)).isLessThan(70);
    }

    @Test
    void homeNodesSendTheirBundlesBeforeTheyKnowOfTheElection() {
        Settings settings = Scenario.createSettings(7);
        settings.producerCount = 7;
        settings.bundleIntervalMillis = 20;
        Scenario scenario = new Scenario(settings);
        long nextTerm = scenario.getTerm() + 1;
        List<Integer> earlySenders = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (message instanceof Forward forward
                    && forward.term() == nextTerm
                    && scenario.getStatus(sender).leader() < 0) {
                earlySenders.add(sender);
            }
            return true;
        });

        scenario.handOver();
        scenario.waitUntil(() -> scenario.getTerm() == nextTerm);

        assertThat(Set.copyOf(earlySenders)).hasSizeGreaterThanOrEqualTo(settings.getQuorum() - 1);
    }

    /** Peers that have pruned a block do not answer requests for its chunks. */
    @Test
    void candidateFetchesCommittedBlocksWithoutWaitingForChunkRepair() {
        Settings settings = Scenario.createSettings(7);
        settings.maxEntryBytes = 100_000;
        settings.bundleIntervalMillis = 50;
        Scenario scenario = new Scenario(settings);
        int leader = scenario.shard.getLeader();
        int successor = scenario.shard.getNextCandidates(1).toArray()[0];
        scenario.network.setFilter((sender, recipient, message) -> recipient != successor
                || !(message instanceof ChunkReply || (message instanceof Chunk && sender != leader)));
        scenario.runFor(200);
        long startMillis = scenario.getTimeMillis();

        scenario.handOver();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().leader() == successor);

        assertThat(scenario.getTimeMillis() - startMillis).isLessThan(480);
    }
}
