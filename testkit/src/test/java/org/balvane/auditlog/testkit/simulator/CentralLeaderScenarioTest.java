package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;

/** A shard on five sites comes to be led from the central one. Member m is at site m % 5. */
class CentralLeaderScenarioTest {
    private static final int SITE_COUNT = 5;
    private static final int CENTRAL_SITE = 2;

    @Test
    void oneHandoverMovesTheLeadershipToTheCentralSite() {
        Settings settings = createSettings(45);
        settings.producerCount = 15;
        settings.bundleIntervalMillis = 200;
        Scenario scenario = new Scenario(settings);
        int firstLeader = scenario.shard.getLeader();
        long firstTerm = scenario.getTerm();
        assertThat(firstLeader % SITE_COUNT).isNotEqualTo(CENTRAL_SITE);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(scenario.shard.getWorkload().getProducers());

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().handover() == Handover.REMOTE);
        Scenario.printMeasurement("handover to the central site at, ms", scenario.getTimeMillis());
        long remoteMedianMillis = Scenario.computePercentile(latenciesMillis, 50);
        latenciesMillis.clear();
        scenario.runFor(1000);
        Scenario.printMeasurement("longest wait through that handover, ms", Collections.max(latenciesMillis));
        latenciesMillis.clear();
        scenario.assertStableFor(8000);

        long centralMedianMillis = Scenario.computePercentile(latenciesMillis, 50);
        Scenario.printMeasurement(
                "p50 with a leader at site " + firstLeader % SITE_COUNT + " and at the central site, ms",
                List.of(remoteMedianMillis, centralMedianMillis));
        assertThat(scenario.getTerm()).isEqualTo(firstTerm + 1);
        assertThat(scenario.shard.getLeader() % SITE_COUNT).isEqualTo(CENTRAL_SITE);
        assertThat(centralMedianMillis).isLessThan(remoteMedianMillis);
    }

    @Test
    void remoteLeaderStaysByDefault() {
        Scenario scenario = Scenario.start(45);

        scenario.assertStableFor(15_000);

        assertThat(scenario.shard.getNode(0).getReplica().getCheckpointedState().findCentralSuccessor() % SITE_COUNT)
                .isEqualTo(CENTRAL_SITE);
    }

    @Test
    void leadershipReturnsToTheCentralSiteAfterTheLeaderIsKilled() {
        Scenario scenario = new Scenario(createSettings(15));
        scenario.waitUntil(() -> scenario.shard.getLeader() % SITE_COUNT == CENTRAL_SITE);
        scenario.runFor(20_000);
        int killed = scenario.shard.getLeader();

        scenario.shard.kill(killed);
        scenario.runFor(1000);
        scenario.shard.start(killed);

        scenario.waitUntil(
                () -> scenario.shard.getLeader() != killed && scenario.shard.getLeader() % SITE_COUNT == CENTRAL_SITE);
        scenario.assertStableFor(80_000);
    }

    @Test
    void changingFalseRoundTripsCauseAtMostOneHandover() {
        Settings settings = createSettings(16);
        settings.liars = Scenario.findCandidates(settings, 2, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.FALSE_REPORTS));
        scenario.runFor(180_000);

        assertThat(scenario.getTerm()).isLessThanOrEqualTo(2);
    }

    /** Each liar hands over as soon as it leads, which causes the most changes of leader. */
    @Test
    void membersWithForgedTimestampsGetOneCentralHandoverEach() {
        Settings settings = createSettings(10);
        settings.liars = Scenario.findCandidates(settings, 4, settings.getFaultLimit());
        Scenario scenario = new Scenario(settings);
        scenario.shard.setLies(Set.of(Lie.PRETEND_CENTRAL, Lie.FALSE_REPORTS));
        Map<Long, Integer> successorsByTerm = new TreeMap<>();
        scenario.simulation.getLoop().repeat(10, () -> {
            if (scenario.shard.getNewestHeader().handover() == Handover.REMOTE) {
                successorsByTerm.put(
                        scenario.getTerm(), scenario.shard.getNextCandidates(1).toArray()[0]);
            }
            settings.liars.forEach(
                    liar -> scenario.shard.getNode(liar).getReplica().requestHandover(Handover.OPERATOR));
        });

        scenario.runFor(600_000);

        assertThat(successorsByTerm.values())
                .filteredOn(settings.liars::contains)
                .containsExactlyInAnyOrderElementsOf(settings.liars);
        assertThat(settings.liars.contains(scenario.shard.getLeader())).isFalse();
        scenario.assertStableFor(600_000);
    }

    @Test
    void centralMembersThatCensorLeadOnceEach() {
        Settings settings = createSettings(15);
        settings.liars = MemberSet.select(15, member -> member % SITE_COUNT == CENTRAL_SITE);
        Scenario scenario = new Scenario(settings);

        scenario.shard.setLies(Set.of(Lie.CENSOR));
        scenario.runFor(480_000);

        assertThat(settings.liars.contains(scenario.shard.getLeader())).isFalse();
        assertThat(scenario.getTerm()).isBetween(3L, 2L * settings.liars.size() + 2);
        scenario.assertStableFor(120_000);
    }

    private static Settings createSettings(int memberCount) {
        Settings settings = Scenario.createSettings(memberCount);
        settings.tuning = settings.tuning.withPreferCentralLeader(true);
        return settings;
    }
}
