package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.testkit.liar.Lie;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A claim of a rolled-back disk starts a new term, but neither moves the leadership nor protects a lying leader. */
class RollbackScenarioTest {
    @Test
    void fourteenFalseClaimsKeepTheLeader() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        int leader = scenario.shard.getLeader();

        scenario.shard.setLies(Set.of(Lie.FALSE_ROLLBACK, Lie.FALSE_SUSPICIONS));
        scenario.waitUntil(() -> scenario.shard.getNewestHeader().handover() == Handover.ROLLBACK);
        Scenario.printMeasurement("renewal of a term, ms", scenario.waitUntil(() -> scenario.getTerm() > 1));
        scenario.runFor(3000);

        assertThat(scenario.getTerm()).isEqualTo(2);
        assertThat(scenario.shard.getLeader()).isEqualTo(leader);
        assertThat(scenario.getStanding(leader).strikes()).isZero();
    }

    @Test
    void repeatedClaimsCostOneTerm() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        int leader = scenario.shard.getLeader();

        scenario.shard.setLies(Set.of(Lie.FALSE_ROLLBACK));
        scenario.runFor(180_000);

        assertThat(scenario.getTerm()).isEqualTo(2);
        assertThat(scenario.shard.getLeader()).isEqualTo(leader);
    }

    @ParameterizedTest
    @EnumSource(names = {"CENSOR", "DELAY"})
    void lyingLeaderThatKeepsFlaggingRollbackIsReplaced(Lie lie) {
        Scenario scenario = Scenario.startWithLiars(4, 1);
        int leader = scenario.shard.getLeader();
        Replica replica = scenario.shard.getNode(leader).getReplica();
        scenario.waitUntil(() -> replica.getCheckpointedState().canRenewTerm());
        scenario.shard.setLies(Set.of(lie));
        scenario.runFor(500);

        long replacementMillis = scenario.waitUntil(() -> {
            replica.requestHandover(Handover.ROLLBACK);
            return scenario.shard.getNewestHeader().leader() != leader;
        });

        assertThat(replacementMillis).isLessThan(15_000);
        assertThat(scenario.getTerm()).isEqualTo(3);
    }

    @Test
    void operatorHandoverDuringARenewalStillMovesTheLeadership() {
        Scenario scenario = Scenario.start(4);
        int leader = scenario.shard.getLeader();
        Replica replica = scenario.shard.getNode(leader).getReplica();
        scenario.waitUntil(() -> replica.getCheckpointedState().canRenewTerm());
        replica.requestHandover(Handover.ROLLBACK);
        AtomicBoolean isRenewalProposed = new AtomicBoolean();
        scenario.network.setFilter((_, _, message) -> {
            if (message instanceof Proposal proposal
                    && proposal.header().header().handover() == Handover.ROLLBACK) {
                isRenewalProposed.set(true);
            }
            return true;
        });
        scenario.waitUntil(isRenewalProposed::get);

        scenario.handOver();

        scenario.waitUntil(() -> scenario.shard.getNewestHeader().leader() != leader);
        assertThat(scenario.getTerm()).isEqualTo(3);
    }
}
