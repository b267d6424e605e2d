package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.balvane.auditlog.consensus.MeasuredNode;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.message.ChunkReply;
import org.balvane.auditlog.consensus.message.Commit;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.message.LockRequest;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.message.Priority;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.BlockId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member 0 of 7 behind a link with an unbounded queue. Its peers echo each heartbeat. Rates are bytes per millisecond. */
class UplinkTest {
    private static final int LINK_RATE = 10_000;
    private static final int DELAY_MILLIS = 10;
    private static final int DATA_BYTES = 4500;

    private record Transmission(int recipient, Message message) {}

    private final MeasuredNode node = new MeasuredNode(7, this::transmitMessage);
    private final Uplink uplink = node.uplink;
    private final List<Transmission> transmissions = new ArrayList<>();
    private final int[] receivedBytes = new int[7];
    private int linkRate = LINK_RATE;
    private double linkIdleMillis;
    private int peerPacingRate = Integer.MAX_VALUE;
    private int peerLoopDelayMicros;
    private MemberSet saturatedPeers = MemberSet.EMPTY;
    private long nextHeight = 1;

    @BeforeEach
    void measureIdleLink() {
        offerLoad(0, 1000);
    }

    @Test
    void loadBelowTheLinkRateIsNotPaced() {
        offerLoad(LINK_RATE / 2, 3000);

        assertThat(uplink.getRate()).isEqualTo(CongestionController.UNLIMITED_RATE);
        assertThat(uplink.isSaturated()).isFalse();
        assertThat(uplink.isLimited(1)).isFalse();
    }

    @Test
    void overloadFillsTheLinkAndNotItsQueue() {
        saturateLink();
        offerLoad(2 * LINK_RATE, 3000);

        assertThat(uplink.isSaturated()).isTrue();
        assertThat(countSentBytes() / 3000).isBetween(8000L, 10_200L);
        assertThat(getLinkQueueMillis()).isLessThan(Context.TICK_MILLIS);
    }

    @Test
    void rateFollowsALinkThatNarrowsToAThird() {
        saturateLink();
        linkRate = LINK_RATE / 3;

        assertThat(offerLoadUntil(2 * LINK_RATE, () -> uplink.getRate() < linkRate))
                .isLessThan(1000);
    }

    @Test
    void rateFollowsALinkThatWidensTenfold() {
        saturateLink();
        linkRate = 10 * LINK_RATE;

        assertThat(offerLoadUntil(linkRate, () -> uplink.getRate() > 8 * LINK_RATE))
                .isLessThan(2000);
    }

    @Test
    void controlMessageOvertakesQueuedData() {
        saturateLink();
        assertThat(uplink.getBacklogMillis(Priority.REPAIR)).isPositive();

        uplink.send(MemberSet.of(1), new LockRequest(1));
        node.host.runFor(0);

        assertThat(transmissions).containsExactly(new Transmission(1, new LockRequest(1)));
    }

    @Test
    void repairsBeyondThePeersShareGetTheLowestPriority() {
        saturateLink();
        for (int count = 0; count < 200; count++) {
            uplink.send(MemberSet.of(1), createData());
        }

        assertThat(uplink.getBacklogMillis(Priority.CATCH_UP)).isPositive();
        assertThat(uplink.hasRoom(1)).isFalse();
        assertThat(uplink.hasRoom(2)).isTrue();
    }

    @Test
    void controlRepliesBeyondThePeersShareAreDropped() {
        saturateLink();
        for (int count = 0; count < 10_000; count++) {
            uplink.serveRequest(1, () -> uplink.send(MemberSet.of(1), new LockRequest(1)));
        }
        uplink.serveRequest(2, () -> uplink.send(MemberSet.of(2), new LockRequest(2)));
        node.host.runFor(0);

        assertThat(transmissions).hasSizeBetween(1000, 3000).contains(new Transmission(2, new LockRequest(2)));
    }

    @Test
    void saturationOfPeersCountsFromOneMoreThanTheFaultLimit() {
        saturatedPeers = MemberSet.of(1, 2);
        offerLoad(0, 1000);
        assertThat(uplink.isSaturated()).isFalse();
        assertThat(uplink.isLimited(1)).isTrue();
        assertThat(uplink.isLimited(3)).isFalse();

        saturatedPeers = MemberSet.of(1, 2, 3);
        offerLoad(0, 1000);
        assertThat(uplink.isSaturated()).isTrue();
    }

    @Test
    void ownLimitLowersTheQuorumRateButNotTheRateToAPeer() {
        saturateLink();

        assertThat(uplink.getQuorumRate()).isEqualTo(uplink.getRate());
        assertThat(uplink.getRateTo(1)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void lateTimersDoNotLowerTheSendRate() {
        saturateLink();
        peerLoopDelayMicros = 10_000;
        offerLoad(0, 200);
        for (int count = 0; count < 50; count++) {
            uplink.send(node.context.getOtherVoters(), createData());
        }
        node.host.runFor(0);
        transmissions.clear();

        for (int count = 0; count < 5; count++) {
            node.host.pauseProcess(20);
            node.host.runFor(0);
        }

        assertThat(countSentBytes()).isGreaterThan(90 * uplink.getRate());
    }

    @Test
    void suddenLoadIsUnprovenUntilPeersReportItsDelivery() {
        assertThat(uplink.isRateUnproven()).isFalse();
        offerLoad(LINK_RATE / 2, 100);
        assertThat(uplink.isRateUnproven()).isTrue();
        offerLoad(LINK_RATE / 2, 1000);
        assertThat(uplink.isRateUnproven()).isFalse();
    }

    private void saturateLink() {
        offerLoad(2 * LINK_RATE, 4000);
        transmissions.clear();
    }

    private void offerLoad(int rate, long durationMillis) {
        long endMillis = node.host.getTimeMillis() + durationMillis;
        offerLoadUntil(rate, () -> node.host.getTimeMillis() >= endMillis);
    }

    /** Broadcasts at {@code rate} while under a tick of data waits. Returns the elapsed time, which is at most 10 s. */
    private long offerLoadUntil(int rate, BooleanSupplier condition) {
        long broadcastBytes = (long) createData().estimateWireBytes()
                * node.context.getOtherVoters().size();
        long dueBytes = 0;
        long elapsedMillis = 0;
        for (; elapsedMillis < 10_000 && !condition.getAsBoolean(); elapsedMillis++) {
            for (dueBytes += rate; dueBytes >= broadcastBytes; dueBytes -= broadcastBytes) {
                if (uplink.getBacklogMillis(Priority.REPAIR) < Context.TICK_MILLIS) {
                    uplink.send(node.context.getOtherVoters(), createData());
                }
            }
            if (node.host.getTimeMillis() % Context.TICK_MILLIS == 0) {
                node.estimator.update(node.context.getOtherVoters(), 0);
                uplink.tick();
                // As in a busy shard, each commit vote takes a heartbeat along.
                uplink.send(node.context.getOtherVoters(), new Commit(new BlockId(0, 1, 1, Hash.ZERO)));
            }
            node.host.runFor(1);
        }
        return elapsedMillis;
    }

    private void transmitMessage(MemberSet recipients, Message message) {
        for (int recipient : recipients) {
            transmissions.add(new Transmission(recipient, message));
            linkIdleMillis = Math.max(linkIdleMillis, (double) node.host.getTimeMillis())
                    + (double) message.estimateWireBytes() / linkRate;
            receivedBytes[recipient] += message.estimateWireBytes();
            if (message instanceof Heartbeat heartbeat) {
                int byteCount = receivedBytes[recipient];
                int returnMillis = DELAY_MILLIS;
                node.host.schedule(
                        getLinkQueueMillis() + DELAY_MILLIS + returnMillis,
                        () -> receiveEcho(recipient, heartbeat, byteCount, returnMillis));
            }
        }
    }

    private void receiveEcho(int peer, Heartbeat sent, int byteCount, int returnMillis) {
        long now = node.host.getTimeMillis();
        Heartbeat.Echo echo = new Heartbeat.Echo(sent.bootId(), sent.sentMillis(), now - returnMillis, byteCount);
        Heartbeat answer = new Heartbeat(
                1,
                now - returnMillis,
                echo,
                0,
                0,
                0,
                peerLoopDelayMicros,
                peerPacingRate,
                saturatedPeers.contains(peer));
        node.progress.recordMessage(peer);
        node.estimator.recordHeartbeat(peer, answer, PacketCounts.NONE, now);
    }

    private long getLinkQueueMillis() {
        return Math.max(0, (long) linkIdleMillis - node.host.getTimeMillis());
    }

    private long countSentBytes() {
        return transmissions.stream()
                .mapToLong(transmission -> transmission.message().estimateWireBytes())
                .sum();
    }

    private Message createData() {
        return new ChunkReply(nextHeight++, Hash.ZERO, 0, Bytes.wrap(new byte[DATA_BYTES]));
    }
}
