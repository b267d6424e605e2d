package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;

/** The ledger still defines the flag REMOTE, for stored logs. Honest nodes report no round trip that could make it valid. */
class CentralLeaderScenarioTest {
    @Test
    void forgedRoundTripsNeverNameACentralSuccessor() {
        Scenario scenario = Scenario.startWithLiars(10, 2);
        scenario.shard.setLies(Set.of(Lie.PRETEND_CENTRAL, Lie.FALSE_REPORTS));

        assertThat(scenario.simulation.runUntil(() -> getState(scenario).findCentralSuccessor() >= 0, 30_000))
                .as("the flag REMOTE is valid")
                .isFalse();
        assertThat(scenario.settings.liars).allMatch(getState(scenario)::hasRoundTrips);
    }

    @Test
    void nodesEraseTheRoundTripsThatTheyReportedEarlier() {
        Scenario scenario = Scenario.startWithLiars(4, 2);
        int observer = scenario.settings.liars.toArray()[0];
        scenario.shard.setLies(Set.of(Lie.FALSE_REPORTS));
        scenario.waitUntil(() -> getState(scenario).hasRoundTrips(observer));

        scenario.shard.setLies(Set.of());

        assertThat(scenario.waitUntil(() -> !getState(scenario).hasRoundTrips(observer)))
                .isLessThan(5000);
    }

    private static LedgerState getState(Scenario scenario) {
        return scenario.shard.getHonestNodes().getFirst().getReplica().getCheckpointedState();
    }
}
