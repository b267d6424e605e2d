package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One lying member of shard 0 tries to starve or inflate the anchors of shard 1. */
final class AnchorScenarioTest {
    private static final int LEADER_TERM = 1;
    private static final int FOLLOWER_TERM = 4;

    /** The checkpoints of shard 1, by the time at which the liar saw them. */
    private final NavigableMap<Long, Anchor> anchorsByMillis = new TreeMap<>();

    private Scenario scenario;
    private int liar;

    @ParameterizedTest
    @ValueSource(ints = {20, 3000})
    void oldCheckpointsDoNotDelayNewAnchors(int offerIntervalMillis) {
        startScenario(FOLLOWER_TERM);
        offerRepeatedly(offerIntervalMillis, () -> findOldestUnanchored().getValue());
        scenario.assertStableFor(60_000);
        assertThat(measureAnchorLagMillis("old checkpoints every " + offerIntervalMillis + " ms"))
                .isLessThan(12_000);
    }

    @Test
    void followerCannotFillTheLogWithAnchors() {
        startScenario(FOLLOWER_TERM);
        offerRepeatedly(20, () -> anchorsByMillis.lastEntry().getValue());
        Set<Long> anchoredCounts = new HashSet<>();
        scenario.simulation
                .getLoop()
                .repeat(
                        20,
                        () -> anchoredCounts.add(anchorsByMillis.values().stream()
                                .filter(anchor -> !isUnanchored(anchor))
                                .distinct()
                                .count()));
        scenario.assertStableFor(20_000);
        Scenario.printMeasurement("anchors in 20 s of offers", anchoredCounts.size() - 1);
        assertThat(anchoredCounts.size() - 1).isBetween(4, 21);
    }

    @Test
    void leaderThatOmitsAnchorsIsReplaced() {
        startScenario(LEADER_TERM);
        scenario.simulation.getShards().get(1).crash(liar);
        scenario.network.setFilter(
                (_, recipient, message) -> !(recipient == liar && message instanceof RecordOffer(Anchor _)));
        long elapsedMillis = scenario.waitUntil(() -> scenario.shard.getLeader() != liar);
        Scenario.printMeasurement("ms until a leader that omits anchors is replaced", elapsedMillis);
        assertThat(elapsedMillis).isLessThan(20_000);
        scenario.assertStableFor(20_000);
        assertThat(measureAnchorLagMillis("the next leader")).isLessThan(12_000);
    }

    @Test
    void leaderWhoseSiblingIsDownStays() {
        startScenario(FOLLOWER_TERM);
        scenario.simulation.getShards().get(1).crash(scenario.shard.getLeader());
        scenario.assertStableFor(60_000);
        assertThat(measureAnchorLagMillis("a leader without its sibling")).isLessThan(12_000);
    }

    /** Starts two shards whose liar is the candidate for {@code liarTerm} in shard 0. */
    private void startScenario(int liarTerm) {
        Settings settings = Scenario.createSettings(7);
        settings.shardCount = 2;
        settings.liars = Scenario.findCandidates(settings, liarTerm, 1);
        liar = settings.liars.toArray()[0];
        scenario = new Scenario(settings);
        SimulatedNode observer = scenario.simulation.getShards().get(1).getNode(scenario.getFollower());
        scenario.simulation
                .getLoop()
                .repeat(
                        20,
                        () -> anchorsByMillis.put(
                                scenario.getTimeMillis(),
                                new Anchor(observer.getReplica().getCheckpoint().toCertifiedCheckpoint())));
        scenario.runFor(8000);
    }

    private void offerRepeatedly(int intervalMillis, Supplier<Anchor> selectAnchor) {
        MemberSet peers = MemberSet.ofAll(scenario.settings.memberCount).without(liar);
        scenario.simulation
                .getLoop()
                .repeat(
                        intervalMillis,
                        () -> scenario.shard.getNode(liar).send(peers, new RecordOffer(selectAnchor.get())));
    }

    private long measureAnchorLagMillis(String condition) {
        long lagMillis = scenario.getTimeMillis() - findOldestUnanchored().getKey();
        Scenario.printMeasurement("anchor lag in ms with " + condition, lagMillis);
        return lagMillis;
    }

    private Map.Entry<Long, Anchor> findOldestUnanchored() {
        return anchorsByMillis.entrySet().stream()
                .filter(entry -> isUnanchored(entry.getValue()))
                .findFirst()
                .orElse(anchorsByMillis.lastEntry());
    }

    private boolean isUnanchored(Anchor anchor) {
        return scenario.shard.getNode(liar).getReplica().getCheckpointedState().isAdmissible(anchor);
    }
}
