package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.replica.Replica;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Colluding liars fill the leader's bundle pool with bundles that wait behind a gap in their sequence numbers. */
class FullPoolScenarioTest {
    private static final int BUNDLES_PER_LIAR = 24 * 1024 * 1024 / Limits.MAX_ENTRY_BYTES;
    private static final int BUNDLES_PER_HOME_NODE = 3 * 1024 * 1024 / Limits.MAX_ENTRY_BYTES;

    private final Scenario scenario = Scenario.startWithLiars(13, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void honestMemberIsServedAtItsUsualRate(boolean alsoSubmitsToItsHomeNode) {
        int victim = scenario.getFollower();
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());
        Signer key = new SimulatedKey(scenario.simulation.getRandom());
        for (int liar : scenario.settings.liars) {
            ClientCertificate certificate = issueCertificate(liar, key);
            for (int stream = 0; stream < BUNDLES_PER_LIAR; stream++) {
                leader.receive(liar, new Forward(0, scenario.getTerm(), certificate, signAfterGap(liar, stream, key)));
            }
        }
        int liar = scenario.settings.liars.toArray()[0];
        for (int stream = 0; alsoSubmitsToItsHomeNode && stream < BUNDLES_PER_HOME_NODE; stream++) {
            scenario.shard
                    .getNode(victim)
                    .getReplica()
                    .submitBundle(issueCertificate(liar, key), signAfterGap(liar, stream, key));
        }
        scenario.runFor(1000);
        List<Long> latenciesMillis =
                Scenario.recordLatencies(List.of(scenario.shard.getWorkload().addProducer(victim, 10)));

        scenario.assertStableFor(5000);

        assertThat(latenciesMillis).hasSizeGreaterThan(400);
        assertThat(Scenario.computePercentile(latenciesMillis, 50)).isLessThan(400);
    }

    @Test
    void memberWithoutItsNodeIsAdmittedBesideFullQueues() {
        int home = scenario.getFollower();
        Replica replica = scenario.shard.getNode(home).getReplica();
        Signer key = new SimulatedKey(scenario.simulation.getRandom());
        int guest = (home + 1) % 13;
        for (int member : MemberSet.ofAll(13).without(home).without(guest)) {
            for (int stream = 0; stream < BUNDLES_PER_HOME_NODE; stream++) {
                replica.submitBundle(issueCertificate(member, key), signAfterGap(member, stream, key));
            }
        }

        assertThat(replica.submitBundle(issueCertificate(guest, key), signAfterGap(guest, 0, key)))
                .isEqualTo(Admission.ACCEPTED);
    }

    private ClientCertificate issueCertificate(int liar, Signer key) {
        return scenario.simulation
                .getConsortium()
                .issueCertificate(createProducerId(liar, 0).getClientId(), key);
    }

    private Bundle signAfterGap(int liar, int stream, Signer key) {
        return Bundle.sign(
                scenario.shard.getNewestHeader().origin(),
                createProducerId(liar, stream),
                new ProducerState(1, Hash.ZERO),
                List.of(new Entry(Bytes.fromUtf8("key"), Bytes.wrap(new byte[Limits.MAX_ENTRY_BYTES - 1024]))),
                key);
    }

    private static ProducerId createProducerId(int liar, int stream) {
        return new ProducerId(liar, 7000, stream);
    }
}
