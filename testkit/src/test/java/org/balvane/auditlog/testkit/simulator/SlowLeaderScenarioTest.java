package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.balvane.auditlog.testkit.simulator.SlowLeaderRun.NEVER;

import java.util.List;
import java.util.Set;
import org.balvane.auditlog.format.ExpectedFailure;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.SlowLeaderRun.Result;
import org.balvane.auditlog.testkit.simulator.SlowLeaderRun.Strategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty leader serves the honest members within a second, or loses its term (journal/throttling-leaders.md). */
class SlowLeaderScenarioTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # victims, forward delay, escalation delay, block delay, block period, resignation
            31, -1, 2000, 330,   0,  -1
             1, -1,   -1,   0, 450,  -1
             1, -1,   -1,   0,   0, 700
             1, -1, 1000,   0,   0, 700
            """)
    void fourteenSlowLeadersInARowCostAtMost10Seconds(
            int victimCount,
            int forwardDelayMillis,
            int escalationDelayMillis,
            int blockDelayMillis,
            int blockPeriodMillis,
            int resignationMillis) {
        Settings settings = SlowLeaderRun.createSettings(45, 1);
        settings.dropsLotteryTickets = true;
        assertRunCostsAtMost10Seconds(
                settings,
                new Strategy(
                        victimCount,
                        forwardDelayMillis,
                        escalationDelayMillis,
                        blockDelayMillis,
                        blockPeriodMillis,
                        resignationMillis));
    }

    /** These leaders keep every wait under 2 s, so the first is replaced late. */
    @Test
    void fourteenLeadersInARowThatTakeEscalationsLateCostAtMost10Seconds() {
        assertRunCostsAtMost10Seconds(SlowLeaderRun.createSettings(45, 1), new Strategy(1, NEVER, 300, 0, 450, NEVER));
        assertRunCostsAtMost10Seconds(SlowLeaderRun.createSettings(45, 1), new Strategy(1, NEVER, 620, 0, 0, NEVER));
    }

    /** As if the liars won every lottery. */
    @Test
    @ExpectedFailure(message = "milliseconds until an honest leader|milliseconds with late entries")
    void fourteenLeadersThatAllLeadAndTakeEscalationsLateCostAtMost10Seconds() {
        for (Strategy strategy :
                List.of(new Strategy(1, NEVER, 300, 0, 450, NEVER), new Strategy(1, NEVER, 620, 0, 0, NEVER))) {
            Settings settings = SlowLeaderRun.createSettings(45, 1);
            settings.dropsLotteryTickets = true;
            assertRunCostsAtMost10Seconds(settings, strategy);
        }
    }

    private static void assertRunCostsAtMost10Seconds(Settings settings, Strategy strategy) {
        Result result = new SlowLeaderRun(settings, strategy).runFor(11_000);

        Scenario.printMeasurement("14 leaders in a row with " + strategy, result);
        assertThat(result.firstReplacementMillis()).isBetween(0L, 5000L);
        assertThat(result.honestLeaderMillis())
                .as("milliseconds until an honest leader")
                .isBetween(0L, 10_000L);
        assertThat(result.lastLateMillis()).as("milliseconds with late entries").isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void memberWhoseForwardsAreDroppedGetsItsFullRateWithin5Seconds(int escalationDelayMillis) {
        Result result = runWith16Members(new Strategy(1, NEVER, escalationDelayMillis, 0, 0, NEVER), 10_000);

        assertThat(result.termCount()).isOne();
        assertThat(result.lastLateMillis()).isLessThan(5000);
    }

    @Test
    void leaderThatTakesEveryEscalationJustBeforeItsDeadlineIsReplaced() {
        Result result = runWith16Members(new Strategy(1, NEVER, 1000, 0, 0, NEVER), 8000);

        assertThat(result.firstReplacementMillis()).isBetween(0L, 5000L);
    }

    @Test
    void leaderThatDelaysTheBusiestMemberAtFullThroughputIsReplaced() {
        Result result = runWith16Members(new Strategy(1, 1500, 1500, 0, 0, NEVER), 6000);

        assertThat(result.firstReplacementMillis()).isBetween(0L, 5000L);
    }

    @Test
    void leaderThatServesAllMembersOnlyThroughEscalationsIsReplaced() {
        Result result = runWith16Members(new Strategy(11, NEVER, 0, 0, 0, NEVER), 6000);

        assertThat(result.firstReplacementMillis()).isBetween(0L, 5000L);
    }

    /** The delay is about one turnaround, so no single report need be late. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void leaderThatSendsEverything750MillisLateIsReplacedWithin10Seconds(long seed) {
        Settings settings = new Settings(seed, 7);
        settings.network = NetworkProfile.WAN;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);
        long term = scenario.getTerm();

        scenario.shard.setLies(Set.of(Lie.DELAY));

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > term)).isLessThan(10_000);
    }

    /** The settings and lies of seed 702085696, whose faults differ in later versions. */
    @ParameterizedTest
    @ValueSource(longs = {702085696, 1, 2, 3, 19, 110, 127})
    void leaderThatWithholdsBlocksOfLargeEntriesDelaysNoNewEntryFor10Seconds(long seed) {
        Settings settings = new Settings(seed, 4);
        settings.network = NetworkProfile.WAN.withBandwidth(0);
        settings.producerCount = 3;
        settings.bundleIntervalMillis = 30;
        settings.maxEntryBytes = Limits.MAX_ENTRY_BYTES - 1024;
        settings.retainedBlockCount = 8;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);
        scenario.shard.setLies(Set.of(Lie.WITHHOLD, Lie.VOTE_FOR_ALL));
        scenario.runFor(3000);
        long startMillis = scenario.getTimeMillis();

        long waitMillis = scenario.waitUntil(() -> scenario.shard.getWorkload().getProducers().stream()
                .filter(producer -> !settings.liars.contains(producer.getId().member()))
                .allMatch(producer -> producer.hasReceiptSince(startMillis)));

        Scenario.printMeasurement("new entries behind a withholding leader, ms", waitMillis);
        assertThat(waitMillis).isLessThan(10_000);
    }

    private static Result runWith16Members(Strategy strategy, long durationMillis) {
        Result result = new SlowLeaderRun(SlowLeaderRun.createSettings(16, 1), strategy).runFor(durationMillis);
        Scenario.printMeasurement(strategy.toString(), result);
        return result;
    }
}
