package org.balvane.auditlog.consensus.progress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.balvane.auditlog.consensus.MeasuredNode;
import org.balvane.auditlog.consensus.MeasuredNode.Figures;
import org.balvane.auditlog.consensus.PacketCounts;
import org.balvane.auditlog.consensus.message.Heartbeat;
import org.balvane.auditlog.consensus.runtime.Context;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.Test;

/** Member 0 of seven measures its six peers, of which a quorum needs four. */
class PathSamplingTest {
    private static final long BOOT_ID = 1;
    private static final long CLOCK_OFFSET_MILLIS = 5000;
    private final NetworkEstimator estimator = new NetworkEstimator(() -> 7, BOOT_ID);

    @Test
    void twoBadPathsDoNotCount() {
        reportRounds(2);
        PathSample sample = getSample();
        assertThat(sample.queueMillis()).isZero();
        assertThat(sample.lossRate()).isZero();
        assertThat(sample.roundTripMillis()).isEqualTo(20);
        assertThat(estimator.getHopMillis()).isEqualTo(10);
        assertThat(estimator.getQuorumRate()).isEqualTo(11_250);
    }

    @Test
    void gapBetweenHeartbeatsDoesNotRaiseTheLeastRoundTrip() {
        MeasuredNode node = new MeasuredNode(4);
        node.measurePeers(MemberSet.of(1), Figures.ofRoundTrip(30));
        node.host.runFor(5000);
        node.measurePeers(MemberSet.of(1), Figures.ofRoundTrip(36));
        assertThat(node.estimator.getLeastRoundTripMillis(1)).isEqualTo(30);

        for (int count = 0; count < 200; count++) {
            node.measurePeers(MemberSet.of(1), Figures.ofRoundTrip(36));
        }

        assertThat(node.estimator.getLeastRoundTripMillis(1)).isEqualTo(36);
    }

    @Test
    void thirdBadPathSetsTheFigures() {
        reportRounds(3);
        PathSample sample = getSample();
        assertThat(sample.queueMillis()).isBetween(59L, 60L);
        assertThat(sample.lossRate()).isEqualTo(0.25);
        assertThat(sample.packetCount()).isEqualTo(800);
        assertThat(estimator.getHopMillis()).isEqualTo(40);
        assertThat(estimator.getQuorumRate()).isEqualTo(125);
        estimator.setOwnPacingRate(50);
        assertThat(estimator.getQuorumRate()).isEqualTo(50);
    }

    @Test
    void queueOnFewPathsCountsOnlyAsFarAsBlocksAreLate() {
        reportRounds(3);
        assertThat(getSample(0).queueMillis()).isZero();
        assertThat(getSample(20).queueMillis()).isEqualTo(20);
    }

    @Test
    void queueOnMostPathsCountsAlthoughBlocksAreOnTime() {
        reportRounds(4);
        assertThat(getSample(0).queueMillis()).isBetween(59L, 60L);
    }

    @Test
    void deliveryRateCoversOnlyTheTimeInWhichTheLinkWasBusy() {
        reportRounds(6);
        assertThat(getSample().deliveryRate()).isEqualTo(6 * 100);
    }

    @Test
    void oneDelayedHeartbeatIsNoQueue() {
        reportRounds(0);
        for (int peer = 1; peer <= 6; peer++) {
            report(peer, 300, true);
        }
        assertThat(getSample().queueMillis()).isZero();
    }

    /** Its later packets overtake the earlier ones, which the peer reports as lost. */
    @Test
    void endOfALevelDelayIsNoLoss() {
        reportRounds(6);
        estimator.startSample(0);
        for (int peer = 1; peer <= 6; peer++) {
            report(peer, 300, 10, new PacketCounts(300, 130));
            report(peer, 400, 10, new PacketCounts(400, 130));
        }
        assertThat(getSample().lossRate()).isZero();
    }

    @Test
    void lossCountsWhileAQueueDrains() {
        reportRounds(6);
        estimator.startSample(0);
        for (int peer = 1; peer <= 6; peer++) {
            report(peer, 300, 40, new PacketCounts(300, 130));
            report(peer, 400, 10, new PacketCounts(400, 130));
        }
        assertThat(getSample().lossRate()).isEqualTo(0.15);
    }

    @Test
    void waitForTheProcessorIsNoQueue() {
        reportRounds(6);
        for (int tick = 0; tick < 100; tick++) {
            estimator.recordTick(tick * (Context.TICK_MILLIS + 10));
        }
        assertThat(getSample().queueMillis()).isBetween(15L, 25L);
    }

    @Test
    void leastDelayFollowsTheDriftOfTheClocks() {
        reportRounds(0);
        for (int peer = 1; peer <= 6; peer++) {
            report(peer, 60_200, true);
            report(peer, 60_300, true);
        }
        assertThat(getSample().queueMillis()).isZero();
    }

    @Test
    void lateRoundEndsWithHalfOfTheReports() {
        reportRounds(0);
        report(1, 300, false);
        assertThat(estimator.findSample(300, 1000, 1000)).isNull();
        report(2, 300, false);
        assertThat(estimator.findSample(300, 400, 1000)).isNull();
        assertThat(estimator.findSample(300, 1000, 1000)).isNotNull();
    }

    @Test
    void sampleAfterADecreaseLeavesOutEarlierLosses() {
        reportRounds(6);
        estimator.startSample(250);
        assertThat(estimator.findSample(0, 300, 1000)).isNull();
    }

    private PathSample getSample() {
        return getSample(1000);
    }

    private PathSample getSample(long blockDelayMillis) {
        return Objects.requireNonNull(estimator.findSample(200, 300, blockDelayMillis));
    }

    private void reportRounds(int badPathCount) {
        for (int sentMillis = 0; sentMillis <= 200; sentMillis += 100) {
            for (int peer = 1; peer <= 6; peer++) {
                report(peer, sentMillis, sentMillis > 0 && peer <= badPathCount);
            }
        }
        estimator.update(MemberSet.ofAll(7).without(0), 0);
    }

    /** Echoes the heartbeat of {@code sentMillis}. A bad path adds 60 ms and loses half of its packets. */
    private void report(int peer, int sentMillis, boolean isBad) {
        report(peer, sentMillis, isBad ? 70 : 10, new PacketCounts(sentMillis, isBad ? sentMillis / 2 : 0));
    }

    private void report(int peer, int sentMillis, long delayMillis, PacketCounts counts) {
        long arrivedMillis = sentMillis + delayMillis;
        long peerMillis = arrivedMillis + CLOCK_OFFSET_MILLIS;
        Heartbeat.Echo echo = new Heartbeat.Echo(BOOT_ID, sentMillis, peerMillis, 100 * sentMillis);
        estimator.recordHeartbeat(
                peer,
                new Heartbeat(2, peerMillis, echo, 0, 0, 0, 0, delayMillis > 10 ? 100 : 9000, false),
                counts,
                arrivedMillis + 10);
    }
}
