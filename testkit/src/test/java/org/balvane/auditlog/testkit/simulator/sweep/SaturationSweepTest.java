package org.balvane.auditlog.testkit.simulator.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A saturated shard keeps its leader, its throughput and its light members' latency, and recovers. The cases cover each variant and the ends of most ranges. */
final class SaturationSweepTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # variant, members, link, rtt, loss, queue, load, skew
            NARROW,     4,    50, 300, 5,  250, 1.5, 1
            NARROW,     4, 10000,  20, 0,   50, 0.1, 1
            NARROW,     7,    50,  70, 2,   50, 0.9, 1
            NARROW,     7,    50,  70, 2, 1000, 2,   2
            NARROW,    16,    60,  70, 2,  100, 1.5, 1
            NARROW,    25,    25,  70, 2,   50, 1.2, 1
            NARROWED,  10,    70,  70, 2,   50, 1.5, 1
            FOLLOWERS,  7,    50,  70, 2,   50, 1.5, 1
            LEADER,     7,    25,  70, 2,   50, 2,   1
            PROCESSOR,  7,   100,  70, 2,   50, 1.5, 1
            DISK,       7,   100,  70, 2,   50, 1.5, 1
            SHARED,     7,    50,  70, 2,   50, 1.5, 1
            TCP,        7,    50,  70, 0,  100, 1.5, 1
            BURST,      4,   100,  70, 2,   50, 1,   0
            """)
    void shardMeetsEveryCriterion(
            Variant variant,
            int memberCount,
            int linkMegabits,
            int roundTripMillis,
            double lossPercent,
            int queueMillis,
            double load,
            double skew) {
        for (long seed = 1; seed <= 3; seed++) {
            assertEveryCriterion(new SweepCase(
                    variant, memberCount, linkMegabits, roundTripMillis, lossPercent, queueMillis, load, skew, seed));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void fourMembersOnShallowQueuesMeetEveryCriterion(long seed) {
        assertEveryCriterion(createShallowQueueCase(seed));
    }

    @Test
    @ExpectedFailure(message = "Expecting empty but was: \\[\"(light-p99|throughput)\"]")
    void fourMembersOnShallowQueuesKeepTheLightP99AndTheThroughput() {
        LongStream.concat(LongStream.of(2), LongStream.rangeClosed(4, 48))
                .forEach(seed -> assertNoFailure(createShallowQueueCase(seed)));
    }

    @Test
    @ExpectedFailure(message = "light-p99")
    void fourMembersOnLongLossyLinksKeepTheLightP99() {
        for (long seed = 2; seed <= 24; seed++) {
            assertThat(SweepRun.runCase(
                                    new SweepCase(Variant.NARROW, 4, 50, 300, 5, 250, 1.5, 1, seed), new RunOptions())
                            .findFailures())
                    .isEmpty();
        }
    }

    @Test
    @ExpectedFailure(message = "light-p99")
    void lightMemberBehindADeepQueueOfATcpFlowKeepsItsP99() {
        LongStream.rangeClosed(31, 54)
                .forEach(seed -> assertNoFailure(new SweepCase(Variant.TCP, 5, 150, 1, 1, 1000, 0.5, 2, seed)));
    }

    @Test
    @ExpectedFailure(message = "light-p99")
    void narrowFollowersThatNoQuorumNeedsKeepTheirP99() {
        assertThat(LongStream.rangeClosed(17, 48)
                        .mapToObj(seed -> new SweepCase(Variant.FOLLOWERS, 7, 50, 70, 0.1, 50, 1.2, 1, seed))
                        .flatMap(
                                parameters -> SweepRun.runCase(parameters, createShortRun(12)).findFailures().stream()))
                .isEmpty();
    }

    @Test
    @ExpectedFailure(message = "throughput")
    void shardsOnLongLinksWithAShallowQueueKeepTheirThroughput() {
        assertNoFailure(new SweepCase(Variant.SHARED, 16, 25, 300, 0, 20, 2, 1, 41));
    }

    /** The load needs more than the narrow links have, unless they carry fewer chunks or the quorum is bare. */
    @ParameterizedTest
    @CsvSource({"NONE, 400", "FOLLOWERS_CRASH, 800"})
    void tenNarrowMembersKeepUp(Fault fault, long maxP99Millis) {
        RunOptions options = createShortRun(6);
        options.entriesPerSecond = 5000;
        options.wideLinkMegabits = 1000;
        options.narrowCount = 10;
        options.fault = fault;

        SweepResult result = SweepRun.runCase(new SweepCase(Variant.FOLLOWERS, 45, 83, 70, 2, 70, 1, 1, 1), options);

        assertThat(result.latencies().all().getPercentile(99)).as("%s", result).isLessThan(maxP99Millis);
    }

    @ParameterizedTest
    @CsvSource({"SLOW_BARE_QUORUM, 6000", "SLOW_SYNCS, 12500"})
    void quorumThatSlowsDownKeepsItsThroughput(Fault fault, int entriesPerSecond) {
        RunOptions options = createShortRun(12);
        options.entriesPerSecond = entriesPerSecond;
        options.fault = fault;

        SweepResult result = SweepRun.runCase(new SweepCase(Variant.NARROW, 16, 1000, 70, 2, 70, 1, 1, 2), options);

        assertThat(result.findFailures()).as("%s", result).isSubsetOf("light-p99");
    }

    /** The load is below the capacity, but the votes of ten blocks a second are not. */
    @Test
    void slowProcessorsCarryALightLoadWithoutAGrowingDelay() {
        SweepResult result = runOnSlowProcessors(0.03, 1);

        assertThat(result.findFailures()).as("%s", result).isSubsetOf("light-p99");
        assertThat(result.latencies().all().getPercentile(99)).as("%s", result).isLessThan(3000);
    }

    @ParameterizedTest
    @CsvSource({"0.02, 1", "0.02, 2", "0.02, 3", "0.015, 1"})
    void forwardsDoNotOverloadALeaderWithSlowProcessors(double processorSpeed, long seed) {
        SweepResult result = runOnSlowProcessors(processorSpeed, seed);

        assertThat(result.findFailures()).as("%s", result).doesNotContain("term-changes");
    }

    @Test
    void overloadOfExtremelySlowProcessorsEndsNoTerm() {
        for (long seed = 1; seed <= 8; seed++) {
            assertThat(runOnSlowProcessors(0.015, seed).findFailures()).doesNotContain("term-changes");
        }
    }

    @Test
    @ExpectedFailure(message = "term-changes")
    void overloadOfExtremelySlowProcessorsEndsNoTermOnAnySeed() {
        for (long seed = 81; seed <= 320; seed++) {
            assertThat(runOnSlowProcessors(0.015, seed).findFailures()).doesNotContain("term-changes");
        }
    }

    /** The narrowing loses a second of the busiest member's forwards, which the leader must request in several parts. */
    @ParameterizedTest
    @ValueSource(longs = {12, 13, 15})
    void longGapInForwardedBundlesDoesNotLeaveTheLinksIdle(long seed) {
        SweepResult result =
                SweepRun.runCase(new SweepCase(Variant.NARROWED, 7, 35, 300, 2, 100, 0.9, 2, seed), createShortRun(12));

        assertThat(result.getThroughput())
                .as("%s", result)
                .isGreaterThan(0.7 * result.plan().capacity());
    }

    @ParameterizedTest
    @CsvSource({"50, 50", "100, 250"})
    void leaderWhoseLinkAloneNarrowsHandsOverBeforeAnyTimeout(int linkMegabits, int queueMillis) {
        SweepResult result = SweepRun.runCase(
                new SweepCase(Variant.LEADER, 7, linkMegabits, 70, 2, queueMillis, 2.5, 1, 1), createShortRun(1));

        assertThat(result.electionCount()).as("%s", result).isZero();
        assertThat(result.handoverCount()).isOne();
    }

    @Test
    void backlogOfALeaderChangeDrainsDespiteADelayAtTheSuccessor() {
        SweepResult result = runWithDelayedSuccessor(1);

        assertThat(result.electionCount() + result.handoverCount())
                .as("%s", result)
                .isOne();
        assertThat(result.latencies().all().getPercentile(99))
                .as("%s", result.timeline())
                .isLessThan(2000);
    }

    @Test
    @ExpectedFailure(message = "term changes of seed")
    void successorKeepsItsTermAfterItsDelayRises() {
        for (long seed = 12; seed <= 48; seed++) {
            SweepResult result = runWithDelayedSuccessor(seed);
            assertThat(result.electionCount() + result.handoverCount())
                    .as("term changes of seed %d", seed)
                    .isOne();
        }
    }

    @Test
    void leaderKeepsItsTermWhileItsDeepQueueDrainsAfterAllLinksNarrow() {
        SweepResult result =
                SweepRun.runCase(new SweepCase(Variant.NARROWED, 7, 35, 70, 2, 1000, 4, 1, 59), createShortRun(4));

        assertThat(result.findFailures()).as("%s", result).doesNotContain("term-changes");
    }

    /** The leader's downlink fills before any follower meets its limit, as it does if only the leader's link narrows. */
    @Test
    void leaderOfFourKeepsItsTermWhenAllLinksNarrow() {
        for (long seed = 33; seed < 49; seed++) {
            SweepResult result =
                    SweepRun.runCase(new SweepCase(Variant.NARROWED, 4, 35, 70, 5, 250, 2, 0, seed), createShortRun(1));

            assertThat(result.findFailures()).doesNotContain("term-changes");
        }
    }

    @ParameterizedTest
    @CsvSource({"BURST, 4, 400, 0, 50, 1.2, 1, 32", "NARROWED, 7, 35, 2, 100, 0.9, 2, 12"})
    void windowsThatOpenSlowlyOnLongPathsCauseNoComplaint(
            Variant variant,
            int memberCount,
            int linkMegabits,
            double lossPercent,
            int queueMillis,
            double load,
            double skew,
            long seed) {
        SweepResult result = SweepRun.runCase(
                new SweepCase(variant, memberCount, linkMegabits, 300, lossPercent, queueMillis, load, skew, seed),
                createShortRun(3));

        assertThat(result.findFailures()).as("%s", result).doesNotContain("term-changes");
    }

    /** The conditions of the schedule shared-leader-link. */
    @Test
    void leaderBesideATcpFlowKeepsItsTerm() {
        RunOptions options = createShortRun(27);
        options.entriesPerSecond = 4500;
        options.wideLinkMegabits = 1000;
        options.sharedShardCount = 3;
        options.flowSource = FlowSource.LEADER;

        List<SweepResult> results = LongStream.rangeClosed(1, 8)
                .parallel()
                .mapToObj(seed ->
                        SweepRun.runCase(new SweepCase(Variant.NARROWED, 7, 60, 70, 0, 100, 1, 1, seed), options))
                .toList();

        assertThat(results)
                .allSatisfy(result ->
                        assertThat(result.findFailures()).as("%s", result).isSubsetOf("light-p99"));
    }

    @Test
    void leaderWhoseLinkAloneLimitsAFastShardIsReplaced() {
        SweepResult result =
                SweepRun.runCase(new SweepCase(Variant.LEADER, 4, 400, 20, 5, 20, 1.2, 0, 54), createShortRun(2));

        assertThat(result.findFailures()).as("%s", result).isEmpty();
    }

    /** One shard of that schedule, on links that carry its load until the flow starts. A successor then has the capacity that the leader lacks. */
    @Test
    void leaderBesideATcpFlowAtMostHandsOverIfItsFollowersHaveSpareCapacity() {
        RunOptions options = createShortRun(10);
        options.entriesPerSecond = 1500;
        options.wideLinkMegabits = 60;
        options.flowSource = FlowSource.LEADER;

        for (long seed = 1; seed <= 8; seed++) {
            SweepResult result =
                    SweepRun.runCase(new SweepCase(Variant.NARROWED, 7, 60, 70, 0, 100, 1, 1, seed), options);

            assertThat(result.electionCount()).as("elections of %s", result).isZero();
            assertThat(result.handoverCount()).as("handovers of %s", result).isLessThanOrEqualTo(1);
        }
    }

    @Test
    void leaderThatATcpFlowSlowlyDisplacesHandsOverBeforeAnyTimeout() {
        assertNoElectionBesideATcpFlow(2);
    }

    @Test
    void leaderWhoseBlocksAStartingTcpFlowStallsHandsOverBeforeAnyTimeout() {
        LongStream.of(4, 5, 8, 10).parallel().forEach(SaturationSweepTest::assertNoElectionBesideATcpFlow);
    }

    private static void assertNoElectionBesideATcpFlow(long seed) {
        RunOptions options = createShortRun(10);
        options.entriesPerSecond = 1500;
        options.wideLinkMegabits = 60;
        options.flowSource = FlowSource.LEADER;

        SweepResult result = SweepRun.runCase(new SweepCase(Variant.LEADER, 7, 40, 70, 0, 100, 1, 1, seed), options);

        assertThat(result.electionCount()).as("elections of %s", result).isZero();
    }

    private static SweepResult runOnSlowProcessors(double processorSpeed, long seed) {
        RunOptions options = createShortRun(12);
        options.entriesPerSecond = 1000;
        options.processorSpeed = processorSpeed;
        return SweepRun.runCase(new SweepCase(Variant.PROCESSOR, 16, 100, 70, 2, 70, 1.5, 1, seed), options);
    }

    private static SweepResult runWithDelayedSuccessor(long seed) {
        RunOptions options = createShortRun(4);
        options.entriesPerSecond = Capacity.PEAK_ENTRIES_PER_SECOND;
        options.fault = Fault.SUCCESSOR_DELAYED;
        return SweepRun.runCase(new SweepCase(Variant.NARROW, 16, 1000, 70, 2, 70, 1, 0.92, seed), options);
    }

    private static SweepCase createShallowQueueCase(long seed) {
        return new SweepCase(Variant.NARROW, 4, 25, 1, 0, 20, 4, 0, seed);
    }

    private static void assertEveryCriterion(SweepCase parameters) {
        SweepResult result = SweepRun.runCase(parameters, new RunOptions());

        assertThat(result.findFailures())
                .as("%s%n%s", result, result.timeline())
                .isEmpty();
    }

    private static void assertNoFailure(SweepCase parameters) {
        assertThat(SweepRun.runCase(parameters, createShortRun(12)).findFailures())
                .isEmpty();
    }

    private static RunOptions createShortRun(int measuredSeconds) {
        RunOptions options = new RunOptions();
        options.measuredSeconds = measuredSeconds;
        options.skipsRecovery = true;
        return options;
    }
}
