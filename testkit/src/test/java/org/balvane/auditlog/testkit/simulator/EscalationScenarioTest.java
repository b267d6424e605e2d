package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.RoutingKeys;
import org.junit.jupiter.api.Test;

/** Escalations must neither let liars depose an honest leader nor let a lying leader throttle a member. */
class EscalationScenarioTest {
    private static final int CLIENT_NUMBER = 7000;

    private final Signer key = new SimulatedKey(new SplittableRandom(1));

    @Test
    void differentEscalationsForEachFollowerDoNotDeposeTheLeader() {
        Scenario scenario = startWithSuspectingLiars();
        MemberSet followers = scenario.getFollowers(30);

        scenario.settings.liars.forEach(liar -> followers.forEach(follower ->
                scenario.shard.getNode(follower).receive(liar, createEscalation(scenario, liar, follower, 1, 1))));

        scenario.assertStableFor(6000);
    }

    @Test
    void escalationThatIsHiddenFromTheLeaderDoesNotDeposeIt() {
        Scenario scenario = startWithSuspectingLiars();

        escalate(scenario, scenario.getFollowers(30));

        scenario.assertStableFor(6000);
    }

    @Test
    void escalationsThatConflictWithProposedBundlesDoNotFillTheLeadersPool() {
        Scenario scenario = startWithSuspectingLiars();
        int leader = scenario.shard.getLeader();
        SimulatedNode node = scenario.shard.getNode(leader);
        for (int stream = 1; stream <= 8; stream++) {
            for (int liar : scenario.settings.liars.toArray()) {
                Escalation proposed = createEscalation(scenario, liar, stream, 1, 1);
                node.receive(liar, new Forward(0, scenario.getTerm(), proposed.certificate(), proposed.bundle()));
            }
            scenario.runFor(40);
            for (int liar : scenario.settings.liars.toArray()) {
                node.receive(liar, createEscalation(scenario, liar, stream, 4, 120_000));
            }
            scenario.runFor(300);
        }

        escalate(scenario, scenario.getFollowers(30).with(leader));

        scenario.assertStableFor(6000);
    }

    @Test
    void leaderThatTakesOnlyEscalatedBundlesServesTheirMemberWithin10SecondsOnSlowDisks() {
        Settings settings = Scenario.createSettings(7);
        settings.liars = Scenario.findCandidates(settings, 1, 2);
        settings.maxSyncMillis = 80;
        Scenario scenario = new Scenario(settings);
        int victim = scenario.getFollower();
        SimulatedProducer producer = scenario.shard.getWorkload().addProducer(victim, 50);
        scenario.runFor(2000);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(producer));

        censorUntilEscalated(scenario, victim, 2000);
        scenario.runFor(40_000);

        assertThat(latenciesMillis).hasSizeGreaterThan(450).allMatch(latencyMillis -> latencyMillis < 10_000);
    }

    private static Scenario startWithSuspectingLiars() {
        Scenario scenario = Scenario.startWithLiars(45, 2);
        scenario.shard.setLies(Set.of(Lie.FALSE_SUSPICIONS));
        return scenario;
    }

    /** The leader takes a bundle of {@code victim} only {@code delayMillis} after its escalation. */
    private static void censorUntilEscalated(Scenario scenario, int victim, int delayMillis) {
        int leader = scenario.shard.getLeader();
        long term = scenario.getTerm();
        Set<Long> endSequences = new HashSet<>();
        scenario.network.setFilter((sender, recipient, message) -> recipient != leader
                || switch (message) {
                    case Escalation(var certificate, Bundle bundle)
                    when bundle.getProducer().member() == victim -> {
                        if (endSequences.add(bundle.getEndSequence())) {
                            Forward forward = new Forward(0, term, certificate, bundle);
                            SimulatedNode node = scenario.shard.getNode(leader);
                            scenario.simulation.getLoop().schedule(delayMillis, () -> node.receive(sender, forward));
                        }
                        yield false;
                    }
                    case Forward forward -> forward.bundle().getProducer().member() != victim;
                    default -> true;
                });
    }

    private void escalate(Scenario scenario, MemberSet recipients) {
        int liar = scenario.settings.liars.toArray()[0];
        Escalation escalation = createEscalation(scenario, liar, 0, 1, 1);
        recipients.forEach(recipient -> scenario.shard.getNode(recipient).receive(liar, escalation));
    }

    private Escalation createEscalation(Scenario scenario, int liar, int stream, int entryCount, int entryBytes) {
        ProducerId producer = new ProducerId(liar, CLIENT_NUMBER, stream);
        Entry entry = new Entry(RoutingKeys.findKey(0, 1), Bytes.wrap(new byte[entryBytes]));
        return new Escalation(
                scenario.simulation.getConsortium().issueCertificate(producer.getClientId(), key),
                Bundle.sign(
                        scenario.shard.getNewestHeader().origin(),
                        producer,
                        ProducerState.INITIAL,
                        Collections.nCopies(entryCount, entry),
                        key));
    }
}
