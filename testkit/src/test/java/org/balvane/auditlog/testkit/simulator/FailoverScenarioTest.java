package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.balvane.auditlog.consensus.TermChange;
import org.balvane.auditlog.consensus.message.DisseminationMessage;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.TermEndCause;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A failed leader is replaced as soon as its failure can be told from a pause. */
class FailoverScenarioTest {
    private final Scenario scenario = startBusyShard(Scenario.createSettings(16));

    @Test
    void killedLeaderIsReplacedWithoutATimeout() {
        assertThat(measureLongestWait(scenario.shard::kill)).isLessThan(600);
    }

    @Test
    void silentLeaderIsReplacedWithinASecond() {
        assertThat(measureLongestWait(scenario.shard::crash)).isLessThan(1000);
    }

    /** Without a restart the candidate declines itself. After one it cannot vote yet, and its peers act for it. */
    @ParameterizedTest
    @CsvSource({"false, 1000", "true, 3000"})
    void candidateThatLagsIsSkippedWithoutATimeout(boolean isRestarted, int lagMillis) {
        int candidate = scenario.shard.getNextCandidates(1).toArray()[0];
        scenario.network.setFilter((_, recipient, message) -> recipient != candidate
                || !(message instanceof DisseminationMessage || message instanceof PayloadReply));
        scenario.runFor(lagMillis);
        if (isRestarted) {
            scenario.shard.crash(candidate);
            scenario.shard.start(candidate);
            scenario.runFor(500);
        }
        assertThat(scenario.shard.getNextCandidates(1)).containsExactly(candidate);

        MemberSet failing = MemberSet.of(scenario.shard.getLeader()).with(candidate);
        assertThat(measureLongestWait(failing, scenario.shard::kill)).isLessThan(700);
        assertThat(scenario.getStatus(scenario.shard.getLeader()).recentTermChanges())
                .extracting(TermChange::cause)
                .contains(TermEndCause.CANDIDATE_UNAVAILABLE);
    }

    @Test
    void leaderKeepsItsTermThroughPausesOfUnderHalfASecond() {
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());
        for (int count = 0; count < 10; count++) {
            leader.pause();
            scenario.assertStableFor(490);
            leader.resume();
            scenario.assertStableFor(730);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 450, 60_000})
    void leaderWithASlowDiskHandsOverBeforeAnyTimeout(int extraSyncMillis) {
        long waitMillis =
                measureLongestWait(leader -> scenario.shard.getNode(leader).setExtraSyncMillis(extraSyncMillis));

        assertThat(waitMillis).isLessThan(600);
        assertThat(listHandovers()).containsExactly(Handover.DEGRADED);
    }

    @Test
    void failingDisksOfSuccessiveLeadersCauseAHandoverEach() {
        for (int count = 0; count < 3; count++) {
            measureLongestWait(leader -> scenario.shard.getNode(leader).setExtraSyncMillis(60_000));
        }

        assertThat(listHandovers()).containsExactly(Handover.DEGRADED, Handover.DEGRADED, Handover.DEGRADED);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 400})
    void leaderWithASlowLinkHandsOverBeforeAnyTimeout(int extraDelayMillis) {
        long waitMillis = measureLongestWait(leader -> scenario.network.setExtraDelayMillis(leader, extraDelayMillis));

        assertThat(waitMillis).isLessThan(1000);
        assertThat(listHandovers()).containsExactly(Handover.DEGRADED);
    }

    @Test
    void leaderOfABareQuorumWithASlowLinkHandsOver() {
        scenario.getFollowers(scenario.settings.getFaultLimit()).forEach(scenario.shard::kill);
        scenario.assertStableFor(3000);
        int leader = scenario.shard.getLeader();

        scenario.network.setExtraDelayMillis(leader, 400);
        scenario.runFor(15_000);

        assertThat(scenario.shard.getLeader()).isNotEqualTo(leader);
        assertThat(listHandovers()).contains(Handover.DEGRADED);
    }

    /** Liars can pretend the same delay. */
    @Test
    void leaderWithASlowLinkHandsOverAlthoughTheFaultLimitOfFollowersIsAsSlow() {
        scenario.getFollowers(scenario.settings.getFaultLimit())
                .forEach(member -> scenario.network.setExtraDelayMillis(member, 400));
        scenario.assertStableFor(3000);

        scenario.network.setExtraDelayMillis(scenario.shard.getLeader(), 400);
        scenario.runFor(15_000);

        assertThat(listHandovers()).contains(Handover.DEGRADED);
    }

    @Test
    void leaderOfABareQuorumKeepsItsTermBesideASlowFollower() {
        MemberSet followers = scenario.getFollowers(scenario.settings.getFaultLimit() + 1);
        int slowFollower = followers.toArray()[0];
        followers.without(slowFollower).forEach(scenario.shard::kill);
        scenario.assertStableFor(3000);

        scenario.network.setExtraDelayMillis(slowFollower, 400);

        scenario.assertStableFor(15_000);
    }

    @Test
    void leaderKeepsItsTermThroughDiskStallsOfUnderHalfASecond() {
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());
        for (int count = 0; count < 10; count++) {
            leader.setExtraSyncMillis(60_000);
            scenario.assertStableFor(470);
            leader.setExtraSyncMillis(0);
            scenario.assertStableFor(730);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {450, 3000})
    void leaderKeepsItsTermIfAllDisksAreSlow(int extraSyncMillis) {
        scenario.shard.getNodes().forEach(node -> node.setExtraSyncMillis(extraSyncMillis));

        scenario.assertStableFor(10_000);
    }

    @Test
    void splitThatCutsOffTheLeaderAndTheNextCandidatesCostsUnderOneAndAHalfSeconds() {
        MemberSet minority = scenario.shard
                .getNextCandidates(scenario.settings.getFaultLimit() - 1)
                .with(scenario.shard.getLeader());

        assertThat(measureLongestWait(minority, _ -> scenario.network.isolate(minority)))
                .isLessThan(1500);
    }

    @Test
    void closedConnectionsAtAMinorityCauseNoElection() {
        int leader = scenario.shard.getLeader();
        MemberSet cutOff = scenario.getFollowers(scenario.settings.getFaultLimit());

        scenario.network.cut(MemberSet.of(leader), cutOff);
        cutOff.forEach(member -> scenario.shard.getNode(member).getReplica().onPeerDisconnected(leader));

        scenario.assertStableFor(5000);
    }

    private static Scenario startBusyShard(Settings settings) {
        settings.producerCount = 16;
        settings.bundleIntervalMillis = 100;
        return new Scenario(settings);
    }

    private List<Handover> listHandovers() {
        return scenario.getStatus(scenario.shard.getLeader()).recentTermChanges().stream()
                .filter(change -> change.previousTerm() > 0)
                .map(TermChange::handover)
                .toList();
    }

    private long measureLongestWait(IntConsumer failNode) {
        return measureLongestWait(MemberSet.of(scenario.shard.getLeader()), failNode);
    }

    /** Leaves out the producers of the {@code failing} members. */
    private long measureLongestWait(MemberSet failing, IntConsumer failNode) {
        int leader = scenario.shard.getLeader();
        List<Long> latenciesMillis = Scenario.recordLatencies(scenario.shard.getWorkload().getProducers().stream()
                .filter(producer -> !failing.contains(producer.getId().member()))
                .toList());

        failNode.accept(leader);
        scenario.runFor(3000);

        assertThat(scenario.shard.getLeader()).isNotEqualTo(leader);
        Scenario.printMeasurement("longest wait through a failover, ms", Collections.max(latenciesMillis));
        return Collections.max(latenciesMillis);
    }
}
