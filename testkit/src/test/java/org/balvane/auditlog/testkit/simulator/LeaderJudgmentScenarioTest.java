package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.Chunk;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.Forward;
import org.balvane.auditlog.consensus.message.ForwardRequest;
import org.balvane.auditlog.consensus.message.HeaderReply;
import org.balvane.auditlog.consensus.message.PayloadReply;
import org.balvane.auditlog.consensus.message.Prepare;
import org.balvane.auditlog.consensus.message.Proposal;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ClientCertificate;
import org.balvane.auditlog.format.ClientId;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.Signer;
import org.balvane.auditlog.testkit.liar.Lie;
import org.balvane.auditlog.testkit.simulator.resources.ResourceProfile;
import org.junit.jupiter.api.Test;

/** Nothing that a faulty member controls may excuse it, or count against an honest leader. */
class LeaderJudgmentScenarioTest {
    private static final Entry ENTRY = new Entry(Bytes.EMPTY, Bytes.wrap(new byte[1]));

    private final Signer key = new SimulatedKey(new SplittableRandom(1));

    @Test
    void deadMemberIsExcludedWhateverHeightItClaimed() {
        Scenario scenario = Scenario.startWithLiars(7, 2);
        int liar = scenario.settings.liars.toArray()[0];
        Prepare vote = new Prepare(new BlockId(0, 0, 1L << 60, Hash.ZERO), new Signature(Bytes.wrap(new byte[64])));

        scenario.shard.getHonestNodes().forEach(node -> node.receive(liar, vote));
        scenario.shard.crash(liar);
        scenario.runFor(30_000);

        assertThat(scenario.getStanding(liar).eligible()).isFalse();
    }

    @Test
    void bundlesThatTheLedgerRefusesDoNotDelayAnEscalation() {
        Settings settings = Scenario.createSettings(7);
        settings.liars = Scenario.findCandidates(settings, 4, 2);
        Scenario scenario = new Scenario(settings);
        int owner = settings.liars.toArray()[0];
        ClientCertificate certificate =
                scenario.simulation.getConsortium().issueCertificate(new ClientId(owner, 7000), key);
        for (int stream = 0; stream < Limits.MAX_PRODUCERS_PER_MEMBER; stream++) {
            scenario.shard
                    .getNode(owner)
                    .getReplica()
                    .submitBundle(certificate, signBundle(scenario, owner, stream, ProducerState.INITIAL));
        }
        scenario.assertStableFor(6000);
        SimulatedNode leader = scenario.shard.getNode(scenario.shard.getLeader());

        int stream = 2000;
        for (int liar : settings.liars) {
            for (int count = 0; count < 1500; count++) {
                leader.receive(
                        liar,
                        new Forward(
                                0,
                                scenario.getTerm(),
                                null,
                                signBundle(scenario, owner, stream++, ProducerState.INITIAL)));
            }
        }
        ProducerState end = leader.getReplica().getCheckpointedState().getProducerState(new ProducerId(owner, 7000, 0));
        scenario.shard
                .getNode(owner)
                .send(
                        MemberSet.ofAll(7).without(owner),
                        new Escalation(certificate, signBundle(scenario, owner, 0, end)));

        scenario.runFor(1);
        assertThat(leader.getReplica().getStatus().queuedBytes()).isLessThan(1_000_000);
        scenario.assertStableFor(6000);
    }

    @Test
    void leaderThatThrottlesEveryMemberIsReplaced() {
        Settings settings = Scenario.createSettings(45);
        settings.producerCount = 45;
        settings.bundleIntervalMillis = 100;
        settings.maxBundleEntryCount = 54;
        settings.maxEntryBytes = 2048;
        settings.retainedBlockCount = 64;
        settings.liars = Scenario.findCandidates(settings, 1, 1);
        Scenario scenario = new Scenario(settings);
        int liar = scenario.shard.getLeader();
        scenario.assertStableFor(2000);
        EventLoop loop = scenario.simulation.getLoop();

        scenario.network.setFilter((sender, recipient, message) -> {
            if (recipient == liar && message instanceof Escalation) {
                loop.schedule(2000, () -> scenario.shard.getNode(liar).receive(sender, message));
                return false;
            }
            if (sender == liar && (message instanceof Proposal || message instanceof Chunk)) {
                loop.schedule(330, () -> scenario.shard.getNode(recipient).receive(liar, message));
                return false;
            }
            return !(recipient == liar && message instanceof Forward)
                    && !(sender == liar
                            && (message instanceof HeaderReply
                                    || message instanceof PayloadReply
                                    || message instanceof ChunkReply));
        });

        long replacementMillis = scenario.waitUntil(() -> scenario.shard.getLeader() != liar);
        Scenario.printMeasurement("throttling leader replaced after, ms", replacementMillis);
        assertThat(replacementMillis).isLessThan(10_000);
    }

    /** The load is about a third of what the links carry. */
    @Test
    void leaderThatThrottlesALoadedShardIsReplaced() {
        assertThat(measureThrottledTerm(startLoadedShard(Tuning.DEFAULT, 1))).isLessThan(5000);
    }

    @Test
    void secondThrottlingLeaderInARowIsReplaced() {
        Scenario scenario = startLoadedShard(Tuning.DEFAULT, 2);
        scenario.settings.dropsLotteryTickets = true;
        measureThrottledTerm(scenario);
        long term = scenario.getTerm();

        scenario.runFor(7000);

        assertThat(scenario.getTerm()).as("term after the second leader").isGreaterThan(term);
        scenario.assertStableFor(4000);
    }

    /** At this block interval, the chain reaches the header's height after 6 s, which proves an equivocation. */
    @Test
    void headerWithAnUnknownParentDoesNotExcuseAThrottlingLeader() {
        Tuning tuning = Tuning.DEFAULT;
        Scenario scenario = startLoadedShard(
                new Tuning(50, tuning.dataChunkPercent(), tuning.maxUncodedFanOutBytes(), tuning.snapshotLagBlocks()),
                1);
        HeaderReply orphan = new HeaderReply(
                List.of(scenario.signOrphanHeader(120, new PayloadDescriptor(Hash.ZERO, 100, 0, Hash.ZERO))));
        scenario.shard.getHonestNodes().forEach(node -> node.deliver(scenario.shard.getLeader(), orphan));

        assertThat(measureThrottledTerm(scenario)).isLessThan(5000);
    }

    private static Scenario startLoadedShard(Tuning tuning, int liarCount) {
        Settings settings = new Settings(1, 16);
        settings.tuning = tuning;
        settings.resources = new ResourceProfile(300, 70, 70, 0.02, 1);
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        settings.producerCount = 8;
        settings.bundleIntervalMillis = 20;
        settings.maxBundleEntryCount = 31;
        settings.maxEntryBytes = 2048;
        settings.liars = Scenario.findCandidates(settings, 1, liarCount);
        Scenario scenario = new Scenario(settings);
        scenario.assertStableFor(7000);
        return scenario;
    }

    private static long measureThrottledTerm(Scenario scenario) {
        long term = scenario.getTerm();
        scenario.shard.setLies(Set.of(Lie.THROTTLE));
        long elapsedMillis = scenario.waitUntil(() -> scenario.getTerm() > term);
        Scenario.printMeasurement("throttled term, ms", elapsedMillis);
        return elapsedMillis;
    }

    /** The blocks in flight then wait in the buffers for seconds, and the pacing rates show that only later. */
    @Test
    void leaderKeepsItsTermWhenSaturatedLinksWithDeepBuffersNarrow() {
        Settings settings = new Settings(3, 16);
        settings.resources = new ResourceProfile(150, 300, 70, 0.02, 1);
        settings.properties = EnumSet.of(Property.P3_AGREEMENT);
        settings.producerCount = 16;
        settings.bundleIntervalMillis = 40;
        settings.maxBundleEntryCount = 63;
        settings.maxEntryBytes = 2048;
        settings.retainedBlockCount = 64;
        Scenario scenario = new Scenario(settings);
        scenario.runFor(4000);

        scenario.simulation.getResources().setLinkMegabits(MemberSet.ofAll(16), 25);

        scenario.assertStableFor(9000);
    }

    @Test
    void floodOfForwardRequestsResendsEachBundleOnce() {
        Scenario scenario = Scenario.startWithLiars(7, 1);
        int leader = scenario.shard.getLeader();
        int home = scenario.getFollower();
        SimulatedNode node = scenario.shard.getNode(home);
        Bundle bundle = signBundle(scenario, home, 0, ProducerState.INITIAL);
        AtomicInteger forwardCount = new AtomicInteger();
        scenario.network.setFilter((_, _, message) -> {
            boolean isCounted = message instanceof Forward forward
                    && forward.bundle().getProducer().equals(bundle.getProducer());
            forwardCount.addAndGet(isCounted ? 1 : 0);
            return !isCounted;
        });
        node.getReplica()
                .submitBundle(
                        scenario.simulation.getConsortium().issueCertificate(new ClientId(home, 7000), key), bundle);

        for (int i = 0; i < 50; i++) {
            node.receive(leader, new ForwardRequest(bundle.getProducer(), 0, Long.MAX_VALUE));
            scenario.runFor(4);
        }

        assertThat(forwardCount).hasValue(2);
    }

    private Bundle signBundle(Scenario scenario, int member, int stream, ProducerState start) {
        return Bundle.sign(
                scenario.shard.getNewestHeader().origin(),
                new ProducerId(member, 7000, stream),
                start,
                List.of(ENTRY),
                key);
    }
}
