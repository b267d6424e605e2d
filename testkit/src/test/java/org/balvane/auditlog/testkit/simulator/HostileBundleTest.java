package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.balvane.auditlog.consensus.Admission;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.ForwardRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.consensus.message.Status;
import org.balvane.auditlog.consensus.message.Suspicion;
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
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.liar.RoutingKeys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Bundles that a lying member or its clients craft must not depose an honest leader or delay another member. */
class HostileBundleTest {
    private static final int SHARD_COUNT = 2;
    private static final int CLIENT_NUMBER = 7000;

    private final Scenario scenario = startScenario();
    private final int liar = scenario.settings.liars.toArray()[0];
    private final int leader = scenario.shard.getLeader();
    private final int follower = scenario.getFollower();
    private final ProducerId producer = new ProducerId(liar, CLIENT_NUMBER, 0);
    private final Signer key = new SimulatedKey(new SplittableRandom(1));
    private final ClientCertificate certificate = issueCertificate(key);

    @Test
    void bundlesOfUnknownClientsDoNotDisplaceTheirMembersProducers() {
        SimulatedProducer victim = scenario.shard.getWorkload().addProducer(follower, 50);
        scenario.runFor(1000);
        List<Long> latenciesMillis = Scenario.recordLatencies(List.of(victim));
        scenario.simulation.getLoop().repeat(1, () -> {
            for (int stream = 0; stream < 20; stream++) {
                ProducerId unknown = new ProducerId(follower, CLIENT_NUMBER, stream);
                forward(null, sign(unknown, ProducerState.INITIAL, 1, createEntry(0, 1)));
            }
            ProducerState end = getProducerState(leader, victim.getId());
            forward(certificate, sign(victim.getId(), end, 200, createEntry(0, 1)));
        });

        scenario.assertStableFor(6000);
        assertThat(latenciesMillis).hasSizeGreaterThan(80).allMatch(latencyMillis -> latencyMillis < 1000);
    }

    @Test
    void longerRunWithAKeyOfAnotherShardDoesNotHideAnEscalatedBundle() {
        Bundle misrouted = sign(producer, ProducerState.INITIAL, 2, createEntry(1, 1));
        scenario.simulation.getLoop().repeat(1, () -> forward(certificate, misrouted));
        escalate(MemberSet.ofAll(4), certificate, sign(producer, ProducerState.INITIAL, 1, createEntry(0, 1)));

        scenario.assertStableFor(6000);
        assertThat(getProducerState(follower, producer).nextSequence()).isOne();
    }

    /** The checker of honest bans fails the run if the leader rejects a message of the follower. */
    @Test
    void twoCertificatesOfOneClientDoNotMakeAnHonestNodeLookLikeAForger() {
        Signer otherKey = new SimulatedKey(new SplittableRandom(2));
        Bundle first = Bundle.sign(
                scenario.shard.getNewestHeader().origin(),
                producer,
                ProducerState.INITIAL,
                List.of(createEntry(0, 1)),
                otherKey);
        submit(follower, sign(producer, first.getEnd(), 1, createEntry(0, 1)));
        escalate(MemberSet.of(follower), issueCertificate(otherKey), first);

        scenario.assertStableFor(4000);
        assertThat(getProducerState(follower, producer)).isEqualTo(first.getEnd());
    }

    @Test
    void bundlesBehindAGapDoNotFillTheWindowOfTheHomeNodesOwnMember() {
        for (int index = 1; index <= 8; index++) {
            ProducerState afterGap = new ProducerState(2L * index, Hash.ZERO);
            submit(follower, sign(producer, afterGap, 1, createEntry(0, Limits.MAX_ENTRY_BYTES)));
        }
        List<Long> latenciesMillis =
                Scenario.recordLatencies(List.of(scenario.shard.getWorkload().addProducer(follower, 20)));

        scenario.assertStableFor(4000);
        assertThat(Scenario.computePercentile(latenciesMillis, 50)).isLessThan(300);
    }

    @Test
    void backlogOfMoreEntriesThanOneBundleHoldsIsEscalated() {
        scenario.network.setFilter((sender, _, message) -> sender != follower || !(message instanceof Forward));
        Bundle first = sign(producer, ProducerState.INITIAL, 1, createEntry(0, 1));
        submit(follower, first);
        submit(follower, sign(producer, first.getEnd(), Limits.MAX_BLOCK_ENTRY_COUNT, createEntry(0, 1)));

        scenario.waitUntil(() -> getProducerState(follower, producer).nextSequence() > 0);
    }

    @Test
    void escalatedBundleInAPreparedBlockIsNoSignOfCensorship() {
        Bundle bundle = sign(producer, ProducerState.INITIAL, 1, createEntry(0, 1));
        scenario.network.setFilter((_, _, message) -> !(message instanceof Forward forward
                && forward.bundle().getProducer().equals(producer)));
        scenario.shard.setLies(Set.of(Lie.FALSE_SUSPICIONS));
        escalate(scenario.getFollowers(2), certificate, bundle);
        scenario.runFor(1400);

        forward(certificate, bundle);
        scenario.network.setFilter((_, _, message) -> switch (message) {
            case Proposal _, Prepare _, Status _, Suspicion _ -> true;
            default -> false;
        });
        scenario.assertStableFor(700);

        scenario.network.setFilter(null);
        scenario.assertStableFor(2000);
        assertThat(getProducerState(follower, producer)).isEqualTo(bundle.getEnd());
    }

    @Test
    void leaderQueuesFewProducersOfOneSender() {
        ProducerState afterGap = new ProducerState(1, Hash.ZERO);
        Set<ProducerId> requested = new HashSet<>();
        scenario.network.setFilter((_, _, message) -> {
            if (message instanceof ForwardRequest request) {
                requested.add(request.producer());
            }
            return true;
        });
        for (int stream = 0; stream < 10_000; stream++) {
            forward(certificate, sign(new ProducerId(liar, CLIENT_NUMBER, stream), afterGap, 1, createEntry(0, 1)));
        }

        scenario.assertStableFor(500);
        assertThat(requested).hasSizeBetween(1, 2000);
    }

    @Test
    void bundleAtTheEntryLimitIsLoggedBesideALightLoad() {
        // Each nonce ends a run, so every block has one small bundle of this member.
        ProducerId light = new ProducerId(leader, CLIENT_NUMBER, 0);
        ClientCertificate lightCertificate =
                scenario.simulation.getConsortium().issueCertificate(light.getClientId(), key);
        ProducerState end = ProducerState.INITIAL;
        for (int nonce = 1; nonce <= 2000; nonce++) {
            Bundle bundle = sign(light, end.withSessionNonce(nonce), 1, createEntry(0, 1));
            scenario.shard.getNode(leader).getReplica().submitBundle(lightCertificate, bundle);
            end = bundle.getEnd();
        }
        submit(follower, sign(producer, ProducerState.INITIAL, Limits.MAX_BLOCK_ENTRY_COUNT, createEntry(0, 9)));

        scenario.assertStableFor(1000);
        assertThat(getProducerState(follower, producer).nextSequence()).isEqualTo(Limits.MAX_BLOCK_ENTRY_COUNT);
    }

    @Test
    void backlogOfSessionNoncesCausesNoElection() {
        for (int member = 0; member < scenario.settings.memberCount; member++) {
            ProducerId id = new ProducerId(liar, CLIENT_NUMBER, member);
            ProducerState end = ProducerState.INITIAL;
            for (int nonce = 1; nonce <= 2000; nonce++) {
                Bundle bundle = sign(id, end.withSessionNonce(nonce), 1, createEntry(0, 1));
                submit(member, bundle);
                end = bundle.getEnd();
            }
        }

        scenario.assertStableFor(8000);
        assertThat(getProducerState(follower, producer).nextSequence()).isPositive();
    }

    private static Scenario startScenario() {
        Settings settings = Scenario.createSettings(4);
        settings.shardCount = SHARD_COUNT;
        settings.liars = Scenario.findCandidates(settings, 2, 1);
        return new Scenario(settings);
    }

    private ClientCertificate issueCertificate(Signer clientKey) {
        return scenario.simulation.getConsortium().issueCertificate(producer.getClientId(), clientKey);
    }

    private static Entry createEntry(int shard, int length) {
        return new Entry(RoutingKeys.findKey(shard, SHARD_COUNT), Bytes.wrap(new byte[length]));
    }

    private Bundle sign(ProducerId id, ProducerState start, int entryCount, Entry entry) {
        return Bundle.sign(
                scenario.shard.getNewestHeader().origin(), id, start, Collections.nCopies(entryCount, entry), key);
    }

    private ProducerState getProducerState(int member, ProducerId id) {
        return scenario.shard
                .getNode(member)
                .getReplica()
                .getCheckpointedState()
                .getProducerState(id);
    }

    private void submit(int member, Bundle bundle) {
        assertThat(scenario.shard.getNode(member).getReplica().submitBundle(certificate, bundle))
                .isEqualTo(Admission.ACCEPTED);
    }

    private void forward(@Nullable ClientCertificate attached, Bundle bundle) {
        deliver(leader, new Forward(0, scenario.getTerm(), attached, bundle));
    }

    private void escalate(MemberSet recipients, ClientCertificate attached, Bundle bundle) {
        recipients.forEach(recipient -> deliver(recipient, new Escalation(attached, bundle)));
    }

    private void deliver(int recipient, Message message) {
        scenario.shard.getNode(recipient).receive(liar, message);
    }
}
