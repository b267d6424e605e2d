package org.balvane.auditlog.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.balvane.auditlog.consensus.mempool.BatchCode;
import org.balvane.auditlog.consensus.message.Escalation;
import org.balvane.auditlog.consensus.message.EscalationChunks;
import org.balvane.auditlog.consensus.message.EscalationChunks.Piece;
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

/** The cost of the coded broadcast of escalations, and its behavior under a faulty origin or relay, with 16 members. */
class CodedEscalationScenarioTest {
    private static final int MEMBER_COUNT = 16;
    private static final BatchCode CODE = new BatchCode(6, MEMBER_COUNT - 1);

    private final Signer key = new SimulatedKey(new SplittableRandom(1));
    private final Scenario scenario = Scenario.startWithLiars(MEMBER_COUNT, 2);
    private final int leader = scenario.shard.getLeader();
    private final int liar = scenario.settings.liars.toArray()[0];

    @Test
    void streamCostsItsOriginUnderThreeCopiesAndNothingOnceForwardsArrive() {
        int home = scenario.getFollower();
        AtomicLong sentBytes = new AtomicLong();
        long healMillis = scenario.getTimeMillis() + 4000;
        scenario.network.setFilter((sender, _, message) -> {
            if (sender == home && (message instanceof EscalationChunks || message instanceof Escalation)) {
                sentBytes.addAndGet(message.getDataLength());
            }
            return !(sender == home && message instanceof Forward) || scenario.getTimeMillis() >= healMillis;
        });

        ProducerState end = submitBundles(home, ProducerState.INITIAL, 100);
        scenario.runFor(1000);

        assertThat(getLoggedCount(home)).isEqualTo(100);
        assertThat(sentBytes.getAndSet(0)).isBetween(100 * 20_000L, 3 * 100 * 20_000L);

        submitBundles(home, end, 100);

        assertThat(sentBytes.get()).isLessThan(10 * 20_000);
    }

    /** Only q - f followers get a chunk, and the leader hears none of them and no offer. */
    @Test
    void batchThatFollowersDecodeReachesTheLeader() {
        scenario.shard.setLies(Set.of(Lie.FALSE_SUSPICIONS));
        MemberSet relays = scenario.getFollowers(CODE.dataChunkCount());
        scenario.network.setFilter((sender, recipient, message) -> recipient != leader
                || switch (message) {
                    case EscalationChunks _ -> !relays.contains(sender);
                    case Forward forward -> !forward.bundle().getProducer().equals(createProducerId(liar));
                    default -> true;
                });
        List<Piece> pieces = CODE.encodeBatch(liar, List.of(createEscalation(liar, ProducerState.INITIAL, 1000)));

        relays.forEach(relay -> sendPiece(liar, relay, pieces.get(getChunkIndex(relay, liar))));

        scenario.assertStableFor(3000);
        assertThat(getLoggedCount(liar)).isOne();
    }

    @Test
    void corruptChunksOfFaultyRelaysDoNotPreventDecoding() {
        int origin = scenario.getFollower();
        List<Piece> pieces = CODE.encodeBatch(origin, List.of(createEscalation(origin, ProducerState.INITIAL, 1000)));
        MemberSet honest =
                MemberSet.ofAll(MEMBER_COUNT).subtract(scenario.settings.liars).without(origin);
        for (int relay : scenario.settings.liars) {
            Piece piece = pieces.get(getChunkIndex(relay, origin));
            byte[] data = piece.data().toByteArray();
            data[0]++;
            honest.forEach(
                    member -> sendPiece(relay, member, new Piece(piece.batch(), piece.proof(), Bytes.wrap(data))));
        }

        honest.forEach(relay -> sendPiece(origin, relay, pieces.get(getChunkIndex(relay, origin))));

        scenario.assertStableFor(3000);
        assertThat(getLoggedCount(origin)).isOne();
    }

    /** Without a limit, the relay would send 30 MB. */
    @Test
    void relaySendsAbout4MibForBatchesThatNeverComplete() {
        int relay = scenario.getFollower();
        AtomicLong sentBytes = new AtomicLong();
        scenario.network.setFilter((sender, _, message) -> {
            sentBytes.addAndGet(sender == relay && message instanceof EscalationChunks ? message.getDataLength() : 0);
            return true;
        });

        for (int index = 0; index < 400; index++) {
            List<Piece> pieces =
                    CODE.encodeBatch(liar, List.of(createEscalation(liar, ProducerState.INITIAL, 30_000 + index)));
            sendPiece(liar, relay, pieces.get(getChunkIndex(relay, liar)));
            scenario.runFor(10);
        }

        assertThat(sentBytes.get()).isBetween(1L, 4L * 1024 * 1024);
    }

    /** Submits a bundle of 20 KB every 40 ms, and returns the end of the last. */
    private ProducerState submitBundles(int home, ProducerState start, int bundleCount) {
        ProducerState end = start;
        for (int index = 0; index < bundleCount; index++) {
            Escalation next = createEscalation(home, end, 20_000);
            scenario.shard.getNode(home).getReplica().submitBundle(next.certificate(), next.bundle());
            end = next.bundle().getEnd();
            scenario.runFor(40);
        }
        return end;
    }

    private long getLoggedCount(int member) {
        return scenario.shard
                .getNode(leader)
                .getReplica()
                .getCheckpointedState()
                .getProducerState(createProducerId(member))
                .nextSequence();
    }

    private void sendPiece(int sender, int recipient, Piece piece) {
        scenario.shard.getNode(recipient).receive(sender, new EscalationChunks(List.of(piece)));
    }

    private Escalation createEscalation(int member, ProducerState start, int entryBytes) {
        ProducerId producer = createProducerId(member);
        List<Entry> entries = List.of(new Entry(RoutingKeys.findKey(0, 1), Bytes.wrap(new byte[entryBytes])));
        return new Escalation(
                scenario.simulation.getConsortium().issueCertificate(producer.getClientId(), key),
                Bundle.sign(scenario.shard.getNewestHeader().origin(), producer, start, entries, key));
    }

    private static ProducerId createProducerId(int member) {
        return new ProducerId(member, 7000, 0);
    }

    private static int getChunkIndex(int relay, int origin) {
        return relay < origin ? relay : relay - 1;
    }
}
