package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.ledger.LedgerState;
import org.junit.jupiter.api.Test;

/** The leader prefers a producer's longest run of bundles, whichever node has forwarded it. */
class ForgedRunScenarioTest {
    @Test
    void forgedRunsDoNotDelayAnotherMembersProducer() {
        Settings settings = Scenario.createSettings(16);
        settings.liars = Scenario.findCandidates(settings, 2, settings.getFaultLimit());
        Tuning defaults = Tuning.DEFAULT;
        settings.tuning = new Tuning(
                200, defaults.dataChunkPercent(), defaults.maxUncodedFanOutBytes(), defaults.snapshotLagBlocks());
        Scenario scenario = new Scenario(settings);
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());
        SimulatedProducer victim = scenario.shard.getWorkload().addProducer(scenario.getFollower(), 400);
        scenario.runFor(1000);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(victim));
        Signer wrongKey = new SimulatedKey(new SplittableRandom(1));
        List<Entry> entries = Collections.nCopies(200, new Entry(Bytes.EMPTY, Bytes.wrap(new byte[1])));

        scenario.simulation.getLoop().repeat(50, () -> {
            LedgerState state = leader.getReplica().getCheckpointedState();
            Bundle forged = Bundle.sign(
                    state.getHeader().origin(),
                    victim.getId(),
                    state.getProducerState(victim.getId()),
                    entries,
                    wrongKey);
            settings.liars.forEach(liar -> leader.receive(liar, new Forward(0, scenario.getTerm(), null, forged)));
        });

        scenario.assertStableFor(12_000);
        assertThat(latenciesMillis).hasSizeGreaterThan(20).allMatch(latencyMillis -> latencyMillis < 800);
    }
}
