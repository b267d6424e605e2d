package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.balvane.auditlog.format.Evidence;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scores, handovers and bans with 45 members. */
class ReputationScenarioTest {
    @Test
    void liarWithAFullScoreEquivocatesAndNeverLeadsAgainInAnyShard() throws VerificationException {
        Settings settings = Scenario.createSettings(45);
        settings.shardCount = 2;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);
        int liar = scenario.shard.getLeader();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().summary().window() >= 3);
        assertThat(scenario.getStanding(liar).score()).isEqualTo(100);

        scenario.shard.setLies(Set.of(Lie.EQUIVOCATE));

        long banMillis = scenario.waitUntil(() -> scenario.simulation.getShards().stream()
                .allMatch(shard -> shard.getNewestHeader().summary().banned().contains(liar)));
        Scenario.printMeasurement("equivocation to a ban in both shards, ms", banMillis);
        scenario.restartAll();
        scenario.simulation.rotateKeys(MemberSet.of(liar));
        scenario.simulation.healAndVerify();
        for (SimulatedShard shard : scenario.simulation.getShards()) {
            assertThat(shard.getNextCandidates(100).contains(liar)).isFalse();
        }
        Evidence proof = scenario.getStatus(scenario.getFollower()).evidence().getFirst();
        proof.verify(scenario.simulation.getConsortium().getGenesis());
        assertThat(proof.getAccused()).isEqualTo(liar);
    }

    @Test
    void laggingNodeIsSkippedAndIsEligibleAgainAfterItRecovers() {
        Scenario scenario = Scenario.start(45);
        int lagging = scenario.shard.getNextCandidates(1).toArray()[0];

        scenario.shard.getNode(lagging).setExtraSyncMillis(4000);
        Scenario.printMeasurement(
                "lagging node excluded after, ms",
                scenario.waitUntil(() -> !scenario.getStanding(lagging).eligible()));
        scenario.handOver();
        scenario.waitUntil(() -> scenario.getTerm() > 1);
        assertThat(scenario.getTerm()).isEqualTo(2);
        assertThat(scenario.shard.getLeader()).isNotEqualTo(lagging);

        scenario.shard.getNode(lagging).setExtraSyncMillis(0);
        Scenario.printMeasurement(
                "recovered node eligible after, ms",
                scenario.waitUntil(() -> scenario.getStanding(lagging).eligible()));
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 3000})
    void leaderWithASlowDiskIsReplacedWithin15Seconds(int extraSyncMillis) {
        Scenario scenario = Scenario.start(45);

        scenario.shard.getNode(scenario.shard.getLeader()).setExtraSyncMillis(extraSyncMillis);

        assertReplacement(scenario, "leader with " + extraSyncMillis + " ms per sync");
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 2000})
    void leaderWithASlowLinkIsReplacedWithin15Seconds(int extraDelayMillis) {
        Scenario scenario = Scenario.start(45);

        scenario.network.setExtraDelayMillis(scenario.shard.getLeader(), extraDelayMillis);

        assertReplacement(scenario, "leader that sends " + extraDelayMillis + " ms late");
    }

    @Test
    void fourteenLiarsCannotDeposeTheLeaderOrExcludeAnyoneEvenWithOneLossyLink() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.setLies(Set.of(Lie.FALSE_REPORTS, Lie.FALSE_SUSPICIONS, Lie.CONFLICTING_ESCALATIONS));
        scenario.network.cut(MemberSet.of(scenario.shard.getLeader()), scenario.getFollowers(1));

        scenario.assertStableFor(40_000);

        LedgerSummary summary = scenario.shard.getNewestHeader().summary();
        assertThat(summary.eligible()).isEqualTo(MemberSet.ofAll(45));
        assertThat(summary.timeMillis())
                .isBetween(
                        scenario.shard.getNode(0).getWallClockMillis() - 6000,
                        scenario.shard.getNode(0).getWallClockMillis());
    }

    @Test
    void fourteenSilentLiarsCannotFreezeTheScores() {
        Scenario scenario = Scenario.startWithLiars(45, 2);

        scenario.shard.setLies(Set.of(Lie.SILENCE));

        scenario.assertStableFor(20_000);
        assertThat(scenario.shard.getNewestHeader().summary().eligible())
                .isEqualTo(MemberSet.ofAll(45).subtract(scenario.settings.liars));
    }

    @Test
    void censoredMemberIsServedWithin10Seconds() {
        Settings settings = Scenario.createSettings(45);
        settings.liars = Scenario.findCandidates(settings, 1, 3).union(Scenario.findCandidates(settings, 5, 11));

        assertThat(measureCensorship(new Scenario(settings), "3 of 14 censors in a row"))
                .isLessThan(10_000);
    }

    @Test
    void fourteenCensorsInARowAreAllDeposed() {
        assertThat(measureCensorship(Scenario.startWithLiars(45, 1), "14 censors in a row"))
                .isLessThan(10_000);
    }

    private static long measureCensorship(Scenario scenario, String name) {
        SimulatedProducer victim = scenario.shard.getVictim();
        long startMillis = scenario.getTimeMillis();

        scenario.shard.setLies(Set.of(Lie.CENSOR));

        long waitMillis = scenario.waitUntil(() -> victim.hasReceiptSince(startMillis));
        Scenario.printMeasurement(name + ", member served after, ms", waitMillis);
        return waitMillis;
    }

    private static void assertReplacement(Scenario scenario, String name) {
        long replacementMillis = scenario.waitUntil(() -> scenario.getTerm() > 1);
        Scenario.printMeasurement(name + " replaced after, ms", replacementMillis);
        assertThat(replacementMillis).isLessThan(15_000);
    }
}
