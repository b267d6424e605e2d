package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.PayloadRequest;
import org.balvane.auditlog.consensus.message.RangeRequest;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void restartedNodeRequestsAWholeRangeBeforeItsFirstPayloadArrives() {
        Scenario scenario = new Scenario(createPeakLoadSettings(7));
        int returning = scenario.getFollower();
        scenario.runFor(1000);
        scenario.shard.crash(returning);
        scenario.runFor(5000);
        Set<Long> requestedHeights = new HashSet<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (sender == returning && message instanceof PayloadRequest request) {
                requestedHeights.add(request.height());
            }
            return !(message instanceof PayloadReply);
        });

        scenario.shard.start(returning);
        scenario.waitUntil(() -> !requestedHeights.isEmpty());
        scenario.runFor(200);

        assertThat(requestedHeights).hasSizeGreaterThan(8);
    }

    /** A task takes 25 ms on average, so one task per block would take 5 s. */
    @Test
    void nodeWithSlowTasksValidatesItsBacklogInRuns() {
        Settings settings = Scenario.createSettings(7);
        settings.bundleIntervalMillis = 20;
        settings.retainedBlockCount = 10_000;
        settings.maxComputeMillis = 50;
        Scenario scenario = new Scenario(settings);
        int returning = scenario.getFollower();
        scenario.shard.crash(returning);
        long backlogHeight = scenario.shard.getNewestHeader().height() + 200;
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() >= backlogHeight);

        scenario.shard.start(returning);
        long elapsedMillis = scenario.waitUntil(() -> getHeight(scenario, returning) >= backlogHeight);

        Scenario.printMeasurement("200 blocks with tasks of 25 ms, ms", elapsedMillis);
        assertThat(elapsedMillis).isLessThan(200 * 25 / 2);
    }

    @Test
    void nodesThatReturnTogetherBarelyDelayTheOthers() {
        Scenario scenario = new Scenario(createPeakLoadSettings(16));
        MemberSet returning = scenario.getFollowers(8).subtract(scenario.getFollowers(3));
        returning.forEach(scenario.shard::crash);
        scenario.runFor(3000);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());
        scenario.runFor(3000);
        long usualMillis = Collections.max(latenciesMillis);
        latenciesMillis.clear();

        returning.forEach(scenario.shard::start);
        long elapsedMillis = scenario.waitUntil(() -> Arrays.stream(returning.toArray())
                .allMatch(member -> scenario.getStatus(member).available()));

        Scenario.printMeasurement(
                "5 of 16 return, time and slowest append in ms",
                List.of(elapsedMillis, Collections.max(latenciesMillis)));
        // Two of the longest round trips.
        assertThat(Collections.max(latenciesMillis)).isLessThan(usualMillis + 140);
    }

    @Test
    void nodesThatCatchUpWithSpareResourcesDoNotLengthenTheBlockInterval() {
        Settings settings = Scenario.createSettings(25);
        settings.producerCount = 25;
        settings.bundleIntervalMillis = 100;
        // The default interval of this light load is as long as that beside stragglers.
        settings.tuning = Scenario.createFixedIntervalTuning(13);
        Scenario scenario = new Scenario(settings);
        long usualBlockCount = countBlocks(scenario, 2000);

        scenario.getFollowers(4).forEach(scenario.shard::crash);
        scenario.runFor(3000);
        scenario.network.setFilter((_, _, message) -> !(message instanceof PayloadReply));
        scenario.getFollowers(4).forEach(scenario.shard::start);
        scenario.runFor(1000);

        assertThat(countBlocks(scenario, 2000)).isGreaterThan(usualBlockCount * 3 / 4);
    }

    @ParameterizedTest
    @CsvSource({"1000, 750", "350, 1050"})
    void pausedNodeFetchesItsGapInOneRound(int linkMegabits, int limitMillis) {
        assertCatchUpAfterPauses(1, linkMegabits, limitMillis);
    }

    @Test
    void pausedNodeFetchesItsGapInOneRoundOnEverySeed() {
        for (long seed = 2; seed <= 16; seed++) {
            assertCatchUpAfterPauses(seed, 350, 1050);
        }
    }

    private static void assertCatchUpAfterPauses(long seed, int linkMegabits, int limitMillis) {
        Settings settings = createPeakLoadSettings(16, seed);
        settings.resources = new ResourceProfile(linkMegabits, 100, 70, 0.02, 1);
        Scenario scenario = new Scenario(settings);
        scenario.runFor(3000);
        List<Long> elapsedMillis = new ArrayList<>();
        for (int paused : scenario.getFollowers(3)) {
            scenario.shard.getNode(paused).pause();
            scenario.runFor(800);
            scenario.shard.getNode(paused).resume();
            elapsedMillis.add(scenario.waitUntil(() -> getHeight(scenario, paused)
                    >= scenario.shard.getNewestHeader().height() - 2));
            scenario.runFor(1000);
        }
        Scenario.printMeasurement(
                "catch-up after a pause of 0.8 s at %d Mbit/s, ms".formatted(linkMegabits), elapsedMillis);
        assertThat(elapsedMillis).as("catch-up milliseconds").allMatch(millis -> millis < limitMillis);
    }

    @ParameterizedTest
    @CsvSource({"25, 1", "25, 70", "25, 300"})
    void nodeOnANarrowLinkCatchesUpWithFewDuplicates(int linkMegabits, int roundTripMillis) {
        Settings settings = createPeakLoadSettings(7);
        settings.bundleIntervalMillis = 400;
        settings.resources = new ResourceProfile(1000, 100, roundTripMillis, 0, 1);
        Scenario scenario = new Scenario(settings);
        int returning = scenario.getFollowers(6).toArray()[5];
        scenario.shard.crash(returning);
        scenario.simulation.getResources().setLinkMegabits(MemberSet.of(returning), linkMegabits);
        scenario.runFor(30_000);
        Map<Long, Integer> lengthByHeight = new HashMap<>();
        AtomicLong repliedBytes = new AtomicLong();
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == returning && message instanceof PayloadReply reply) {
                lengthByHeight.put(
                        reply.header().header().height(), reply.payload().length());
                repliedBytes.addAndGet(reply.payload().length());
            }
            return true;
        });

        scenario.shard.start(returning);
        long elapsedMillis =
                scenario.waitUntil(() -> scenario.getStatus(returning).available());

        long fetchedBytes =
                lengthByHeight.values().stream().mapToLong(Integer::longValue).sum();
        double utilization = fetchedBytes / (125.0 * linkMegabits * elapsedMillis);
        Scenario.printMeasurement(
                "catch-up at 25 Mbit/s and %d ms, utilization and bytes per needed byte".formatted(roundTripMillis),
                "%.2f, %.2f".formatted(utilization, repliedBytes.doubleValue() / fetchedBytes));
        // Live blocks take up to a third of the link, and the time includes the start of the node.
        assertThat(utilization).isGreaterThan(0.5);
        assertThat(repliedBytes.get()).isLessThan(fetchedBytes * 6 / 5);
    }

    @Test
    void stragglerThatTheQuorumNeedsSkipsABacklogThatItCannotFetchInTime() {
        Settings settings = createPeakLoadSettings(4);
        settings.resources = new ResourceProfile(1000, 100, 70, 0, 1);
        Scenario scenario = new Scenario(settings);
        int[] followers = scenario.getFollowers(3).toArray();
        scenario.simulation.getResources().setLinkMegabits(MemberSet.of(followers[2]), 25);
        scenario.runFor(10_000);

        scenario.shard.crash(followers[1]);
        scenario.runFor(500);

        long stalledHeight = scenario.shard.getNewestHeader().height();
        long elapsedMillis = scenario.waitUntil(() -> getHeight(scenario, followers[2]) >= stalledHeight);
        Scenario.printMeasurement("straggler at 25 Mbit/s reaches a stopped shard, ms", elapsedMillis);
        assertThat(elapsedMillis).isLessThan(5000);
    }

    /** The checkpoints of the newest epoch mean nothing to the node until it has replayed the epochs before it. */
    @Test
    void neededNodeReplaysEarlierEpochsWithoutWaitingBetweenRanges() {
        Settings settings = Scenario.createSettings(7);
        settings.network = NetworkProfile.LAN;
        settings.bundleIntervalMillis = 5;
        settings.retainedBlockCount = 10_000;
        Scenario scenario = new Scenario(settings);
        int returning = scenario.getFollower();
        scenario.shard.crash(returning);
        for (int rotation = 0; rotation < 2; rotation++) {
            long height = scenario.shard.getNewestHeader().height();
            scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > height + 2200);
            scenario.simulation.rotateKeys(MemberSet.of(scenario.shard.getLeader()));
        }
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().epoch() == 2);
        int[] others = scenario.getFollowers(3).without(returning).toArray();
        scenario.shard.crash(others[0]);
        scenario.shard.crash(others[1]);

        scenario.shard.start(returning);

        long outageMillis = scenario.waitForReceipt();
        Scenario.printMeasurement("sync of 4,400 blocks in two earlier epochs, ms", outageMillis);
        assertThat(outageMillis).isLessThan(3000);
    }

    @ParameterizedTest
    @CsvSource({"4, false", "7, true"})
    void nodeCatchesUpAtFourTimesThePeakRate(int memberCount, boolean hasSilentPeers) {
        Scenario scenario = new Scenario(createPeakLoadSettings(memberCount));
        int returning = scenario.getFollower();
        MemberSet silent =
                hasSilentPeers ? scenario.getFollowers(scenario.settings.getFaultLimit() + 1) : MemberSet.EMPTY;
        scenario.shard.crash(returning);
        scenario.runFor(15_000);
        Map<Long, Integer> lengthByHeight = new HashMap<>();
        scenario.network.setFilter((_, recipient, message) -> {
            if (recipient == returning && message instanceof PayloadReply reply) {
                lengthByHeight.put(
                        reply.header().header().height(), reply.payload().length());
            }
            return !(silent.contains(recipient)
                    && (message instanceof PayloadRequest || message instanceof RangeRequest));
        });
        long backlogHeight = scenario.shard.getNewestHeader().height();

        scenario.shard.start(returning);
        long elapsedMillis = scenario.waitUntil(() -> getHeight(scenario, returning) >= backlogHeight);

        long backlogBytes = lengthByHeight.entrySet().stream()
                .filter(entry -> entry.getKey() <= backlogHeight)
                .mapToLong(Map.Entry::getValue)
                .sum();
        Scenario.printMeasurement(
                "sync rate, %d members, silent peers %s, kB/s".formatted(memberCount, hasSilentPeers),
                backlogBytes / elapsedMillis);
        assertThat(backlogBytes / elapsedMillis).as("bytes per millisecond").isGreaterThan(4 * 12_500);
    }

    /** About 13 MB/s. */
    private static long countBlocks(Scenario scenario, long durationMillis) {
        long startHeight = scenario.shard.getNewestHeader().height();
        scenario.runFor(durationMillis);
        return scenario.shard.getNewestHeader().height() - startHeight;
    }

    private static Settings createPeakLoadSettings(int memberCount) {
        return createPeakLoadSettings(memberCount, 1);
    }

    private static Settings createPeakLoadSettings(int memberCount, long seed) {
        Settings settings = Scenario.createSettings(memberCount, seed);
        settings.bundleIntervalMillis = 20;
        settings.maxBundleEntryCount = 1;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES;
        settings.retainedBlockCount = 10_000;
        return settings;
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
