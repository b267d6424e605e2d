package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.balvane.auditlog.consensus.message.Suspicion;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of ten members falsify what the others measure, or flood them with requests, on finite links. */
class FalseMeasurementScenarioTest {
    private static final int MEMBER_COUNT = 10;
    private static final int MEAN_BUNDLE_ENTRY_COUNT = 4;

    @ParameterizedTest
    @EnumSource(names = {"PRETEND_SLOW", "PRETEND_NARROW", "PRETEND_SLOW_TO_LEADER"})
    void liarsCannotSlowTheShardBelowItsSlowestHonestNodeOrEndTheTerm(Lie lie) {
        Scenario scenario = startScenario(200, 1250);
        scenario.simulation.getResources().setLinkMegabits(scenario.getFollowers(1), 10);
        scenario.shard.setLies(Set.of(lie));

        // That node's link carries only 555 entries a second, but these liars still vote.
        assertThat(measureStableRate(scenario, 16_000)).isGreaterThan(900);
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERSTATE_DELIVERY", "UNDERSTATE_DELIVERY", "WITHHOLD_ECHOES"})
    void falseDeliveryReportsDoNotSlowASaturatedShard(Lie lie) {
        Scenario scenario = startScenario(25, 2000);
        long honestRate = measureStableRate(scenario, 4000);
        scenario.shard.setLies(Set.of(lie));

        assertThat(measureStableRate(scenario, 16_000)).isGreaterThan(honestRate * 3 / 4);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "FLOOD_.*_REQUESTS")
    void requestFloodTakesLessThanHalfOfASaturatedShard(Lie lie) {
        Scenario scenario = startScenario(25, 2000);
        long honestRate = measureStableRate(scenario, 4000);
        scenario.shard.setLies(Set.of(lie));

        assertThat(measureStableRate(scenario, 6000)).isGreaterThan(honestRate / 2);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLOOD_PAYLOAD_REQUESTS", "FLOOD_HEADER_REQUESTS"})
    void nodeCatchesUpDuringARequestFlood(Lie lie) {
        assertCatchUpDuringFlood(lie, 250);
    }

    @ParameterizedTest
    @EnumSource(names = {"FLOOD_CHUNK_REQUESTS", "FLOOD_CONTROL_REQUESTS"})
    void nodeCatchesUpDuringARequestFloodAtHalfOfTheCapacity(Lie lie) {
        assertCatchUpDuringFlood(lie, 500);
    }

    private static void assertCatchUpDuringFlood(Lie lie, int entriesPerSecond) {
        Scenario scenario = startScenario(25, entriesPerSecond);
        int member = scenario.getFollower();
        scenario.shard.crash(member);
        scenario.runFor(6000);
        scenario.shard.setLies(Set.of(lie));
        scenario.shard.start(member);

        long deadlineMillis = scenario.getTimeMillis() + 15_000;
        assertThat(scenario.waitUntil(() -> scenario.getTimeMillis() >= deadlineMillis
                        || scenario.shard
                                .getNode(member)
                                .getCheckpointedHeader()
                                .equals(scenario.shard.getNewestHeader())))
                .as("milliseconds until the node has caught up")
                .isLessThan(15_000);
    }

    @Test
    void leaderKeepsItsTermWhileTheQuorumWaitsForNodesThatTheLiarsLeftBehind() {
        Scenario scenario = startScenario(200, 2500);
        scenario.simulation.getResources().setLinkMegabits(scenario.getFollowers(3), 20);
        scenario.runFor(5000);
        long term = scenario.getTerm();
        scenario.shard.setLies(Set.of(Lie.PRETEND_FAST, Lie.WITHHOLD_VOTES));
        scenario.runFor(500);
        long stalledHeight = scenario.shard.getNewestHeader().height();

        assertThat(scenario.waitUntil(() -> scenario.shard.getNewestHeader().height() > stalledHeight))
                .isLessThan(9500);
        assertThat(scenario.getStatus(scenario.getFollower()).term()).isEqualTo(term);
    }

    /** A suspicion stays valid until its scoring window closes, and no window closes while the shard waits. */
    @Test
    void nodesThatTheQuorumWaitsForDoNotSuspectTheLeaderWhileTheyCatchUp() {
        Scenario scenario = startScenario(200, 2500);
        MemberSet narrow = scenario.getFollowers(3);
        scenario.simulation.getResources().setLinkMegabits(narrow, 20);
        scenario.runFor(5000);
        scenario.shard.setLies(Set.of(Lie.PRETEND_FAST, Lie.WITHHOLD_VOTES, Lie.FALSE_SUSPICIONS, Lie.FALSE_REPORTS));
        List<Integer> suspecters = new ArrayList<>();
        scenario.network.setFilter((sender, _, message) -> {
            if (message instanceof Suspicion && narrow.contains(sender)) {
                suspecters.add(sender);
            }
            return true;
        });

        scenario.runFor(2500);

        assertThat(suspecters).isEmpty();
        scenario.assertStableFor(10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 3, 4, 5, 6, 7, 8, 9})
    void liarsThatOutrunNarrowNodesAndStopVotingDoNotEndTheTerm(long seed) {
        Scenario scenario = startScenario(200, 2500, seed);
        scenario.simulation.getResources().setLinkMegabits(scenario.getFollowers(3), 20);
        scenario.runFor(5000);

        scenario.shard.setLies(Set.of(Lie.PRETEND_FAST, Lie.WITHHOLD_VOTES, Lie.FALSE_SUSPICIONS, Lie.FALSE_REPORTS));

        scenario.assertStableFor(20_000);
    }

    /** The successor's first block needs the narrow nodes too. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void successorKeepsItsTermWhileTheQuorumWaitsForNarrowNodes(long seed) {
        Scenario scenario = startScenario(200, 2500, seed, 5);
        MemberSet narrow = scenario.shard.getNextCandidates(9).subtract(scenario.shard.getNextCandidates(6));
        scenario.simulation.getResources().setLinkMegabits(narrow, 20);
        scenario.runFor(5000);
        long term = scenario.getTerm();
        scenario.handOver();
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().handover() != Handover.NONE);

        scenario.shard.setLies(Set.of(Lie.PRETEND_FAST, Lie.WITHHOLD_VOTES));
        scenario.waitUntil(() -> scenario.getTerm() > term);

        assertThat(scenario.getTerm() - term).as("terms until a checkpoint").isEqualTo(1);
    }

    @Test
    void votesForUnknownBlocksDoNotKeepAMemberEligible() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        scenario.shard.setLies(Set.of(Lie.VOTE_FOR_UNKNOWN));
        scenario.assertStableFor(30_000);

        assertThat(scenario.settings.liars)
                .noneMatch(liar -> scenario.getStanding(liar).eligible());
    }

    /** No vote proves a synced copy, so such a member stays eligible. The durability checker counts only honest disks. */
    @Test
    void membersThatRepeatVotesWithoutADiskCostOneFailedTermEach() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        scenario.settings.liars.forEach(liar -> scenario.shard.getNode(liar).setExtraSyncMillis(60_000));
        scenario.shard.setLies(Set.of(Lie.VOTE_FOR_ALL));
        scenario.assertStableFor(30_000);

        scenario.handOver();

        assertThat(scenario.waitUntil(() -> scenario.getTerm() > 1)).isLessThan(5000);
        scenario.assertStableFor(10_000);
        assertThat(scenario.shard.hasNewReceipt()).isTrue();
        assertThat(scenario.settings.liars).doesNotContain(scenario.shard.getLeader());
        assertThat(scenario.getTerm()).isEqualTo(2 + scenario.settings.liars.size());
    }

    /** Entries have a mean of 1 KiB. */
    private static Scenario startScenario(int linkMegabits, int entriesPerSecond) {
        return startScenario(linkMegabits, entriesPerSecond, 1);
    }

    private static Scenario startScenario(int linkMegabits, int entriesPerSecond, long seed) {
        return startScenario(linkMegabits, entriesPerSecond, seed, 2);
    }

    private static Scenario startScenario(int linkMegabits, int entriesPerSecond, long seed, int firstLiarTerm) {
        Settings settings = new Settings(seed, MEMBER_COUNT);
        settings.resources = new ResourceProfile(linkMegabits, 70, 70, 0.02, 1);
        settings.properties = EnumSet.of(Property.P3_AGREEMENT, Property.NO_HONEST_BAN);
        settings.producerCount = MEMBER_COUNT;
        settings.maxEntryBytes = 2048;
        settings.maxBundleEntryCount = 2 * MEAN_BUNDLE_ENTRY_COUNT - 1;
        settings.bundleIntervalMillis = 1000 * MEMBER_COUNT * MEAN_BUNDLE_ENTRY_COUNT / entriesPerSecond;
        settings.liars = Scenario.findCandidates(settings, firstLiarTerm, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);
        scenario.runFor(3000);
        return scenario;
    }

    /** Returns the entries per second, and asserts that the term does not change. */
    private static long measureStableRate(Scenario scenario, long durationMillis) {
        long treeSize = scenario.shard.getNewestHeader().treeSize();
        scenario.assertStableFor(durationMillis);
        return (scenario.shard.getNewestHeader().treeSize() - treeSize) * 1000 / durationMillis;
    }
}
