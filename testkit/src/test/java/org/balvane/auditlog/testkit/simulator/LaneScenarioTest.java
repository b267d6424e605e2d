package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.DataPath;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.LaneBatch;
import org.balvane.auditlog.consensus.message.LaneDigests;
import org.balvane.auditlog.consensus.message.Manifest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;

/** The lanes data path with faulty senders, relays and leaders. */
final class LaneScenarioTest {
    private static final int MEMBER_COUNT = 10;

    private final long[] dataBytesBySender = new long[MEMBER_COUNT];
    private final List<Message> messages = new ArrayList<>();
    private int withholdingMember = -1;

    @Test
    void busyMemberSpreadsItsUploadAndLeaderSendsOnlyDigests() {
        Settings settings = createSettings(1);
        settings.maxEntryBytes = 100_000;
        Scenario scenario = new Scenario(settings);
        int home = scenario.shard.getVictim().getId().member();
        if (scenario.shard.getLeader() == home) {
            scenario.handOver();
            scenario.runFor(2000);
        }
        recordMessages(scenario);
        scenario.assertStableFor(3000);

        long totalBytes = Arrays.stream(dataBytesBySender).sum();
        assertThat(dataBytesBySender[home]).isPositive().isLessThan(totalBytes / 3);
        assertThat(dataBytesBySender[scenario.shard.getLeader()]).isLessThan(totalBytes / 30);
    }

    @Test
    void handoverBroadcastsNoBundleAgain() {
        Scenario scenario = new Scenario(createSettings(MEMBER_COUNT));
        long term = scenario.getTerm();
        recordMessages(scenario);
        scenario.runFor(500);
        scenario.handOver();
        scenario.runFor(2000);

        assertThat(scenario.getTerm()).isEqualTo(term + 1);
        assertThat(countDigestMessages(LaneDigests.Kind.REPEAT_REQUEST)).isZero();
        assertThat(messages)
                .filteredOn(message -> message instanceof LaneBatch batch && batch.kind() == LaneBatch.Kind.LEADER_COPY)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void laneThatReachesOnlyTheLeaderIsRepairedInChunksAndThenNeedsAcknowledgements() {
        Scenario scenario = new Scenario(createSettings(MEMBER_COUNT));
        withholdingMember = scenario.getFollower();
        recordMessages(scenario);
        scenario.assertStableFor(8000);
        assertThat(messages).anyMatch(Chunk.class::isInstance);

        scenario.handOver();
        scenario.runFor(1000);
        messages.clear();
        scenario.assertStableFor(3000);
        assertThat(countDigestMessages(LaneDigests.Kind.QUERY)).isPositive();
        assertThat(messages).anyMatch(Manifest.class::isInstance).noneMatch(Chunk.class::isInstance);
    }

    @Test
    void falseComplaintsAndConflictingBatchesDeposeNoLeader() {
        Scenario scenario = startWithLiars(2, 3);
        scenario.shard.setLies(Set.of(Lie.FALSE_LANES, Lie.FALSE_SUSPICIONS, Lie.BAD_CODING));
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(scenario.shard.getVictim()));
        scenario.assertStableFor(15_000);
        assertThat(latenciesMillis).isNotEmpty().allMatch(millis -> millis < 1000);
    }

    @Test
    void censoringLeaderIsDeposedWithoutEscalations() {
        Scenario scenario = startWithLiars(1, 1);
        long term = scenario.getTerm();
        recordMessages(scenario);
        scenario.shard.setLies(Set.of(Lie.CENSOR));

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > term)).isLessThan(2500);
        assertThat(messages).noneMatch(Escalation.class::isInstance);
    }

    @Test
    void throttlingLeaderIsDeposed() {
        Settings settings = createSettings(3);
        settings.maxEntryBytes = 50_000;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);
        long term = scenario.getTerm();
        scenario.shard.setLies(Set.of(Lie.THROTTLE, Lie.DELAY_BLOCKS));

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > term)).isLessThan(5000);
    }

    private static Settings createSettings(int producerCount) {
        Settings settings = Scenario.createSettings(MEMBER_COUNT);
        settings.network = new NetworkProfile(true, 1, 0, true, 0, 0, 0);
        settings.tuning = Scenario.CODING_EVERY_BLOCK.withDataPath(DataPath.LANES);
        settings.encodesMessages = true;
        settings.producerCount = producerCount;
        settings.bundleIntervalMillis = 50;
        return settings;
    }

    private static Scenario startWithLiars(int firstTerm, int liarCount) {
        Settings settings = createSettings(MEMBER_COUNT);
        settings.liars = Scenario.findCandidates(settings, firstTerm, liarCount);
        return new Scenario(settings);
    }

    private void recordMessages(Scenario scenario) {
        scenario.network.setFilter((sender, _, message) -> {
            dataBytesBySender[sender] += message.getDataLength();
            messages.add(message);
            return sender != withholdingMember
                    || !(message instanceof LaneBatch batch)
                    || batch.kind() == LaneBatch.Kind.LEADER_COPY;
        });
    }

    private long countDigestMessages(LaneDigests.Kind kind) {
        return messages.stream()
                .filter(message -> message instanceof LaneDigests digests && digests.kind() == kind)
                .count();
    }
}
