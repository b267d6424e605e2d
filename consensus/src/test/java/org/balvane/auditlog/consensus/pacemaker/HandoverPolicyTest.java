package org.balvane.auditlog.consensus.pacemaker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.balvane.auditlog.consensus.ScriptedShard;
import org.balvane.auditlog.consensus.Tuning;
import org.balvane.auditlog.consensus.message.RangeOffer;
import org.balvane.auditlog.consensus.message.RecordOffer;
import org.balvane.auditlog.consensus.progress.ProgressTracker;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.Observation;
import org.balvane.auditlog.format.Report;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a leader flags its last block, and why. */
class HandoverPolicyTest {
    private final ScriptedShard shard = new ScriptedShard(1, Tuning.DEFAULT);
    private final int peer = shard.findCandidate(2);

    @BeforeEach
    void electReplica() {
        shard.electCandidate();
        assertNoHandoverFor(500);
    }

    @Test
    void diskThatStallsForLongerThanAPauseEndsTheTerm() {
        shard.host.stallDisk(10_000);

        assertThat(waitForHandover(Handover.DEGRADED)).isBetween(500L, 900L);
    }

    @Test
    void shortDiskStallsDoNotAddUp() {
        for (int count = 0; count < 20; count++) {
            shard.host.stallDisk(450);
            assertNoHandoverFor(2000);
        }
    }

    @Test
    void diskStallOfEveryNodeIsNoCauseHoweverLongItLasts() {
        shard.peerHopMillis = (int) ProgressTracker.MAX_LAG_MILLIS;
        shard.host.stallDisk(6000);

        assertNoHandoverFor(10_000);
    }

    @Test
    void slowLinkEndsTheTerm() {
        shard.roundTripMillis = 400;

        assertThat(waitForHandover(Handover.DEGRADED)).isBetween(900L, 1300L);
    }

    @Test
    void linkAsSlowAsThePeersLinksIsNoCause() {
        shard.roundTripMillis = 400;
        shard.peerHopMillis = 200;

        assertNoHandoverFor(10_000);
    }

    @Test
    void delayUnderSaturatedProcessorsMustLastFourSeconds() {
        shard.peerLoopDelayMicros = 20_000;
        shard.roundTripMillis = 400;

        assertThat(waitForHandover(Handover.DEGRADED)).isBetween(4000L, 5000L);
    }

    @ParameterizedTest
    @CsvSource({"2, 20, NONE", "3, 6, NONE", "3, 12, DEGRADED", "4, 6, DEGRADED"})
    void leaderWhoseBlocksCommitHandsOverIfMostPeersCannotReachIt(
            int silentCount, int seconds, Handover expectedCause) {
        shard.silentPeers = MemberSet.of(Arrays.copyOf(shard.peers.toArray(), silentCount));

        for (int count = 0; count < 10 * seconds; count++) {
            shard.host.runFor(100);
            RangeOffer offer =
                    new RangeOffer(new CertifiedRange(List.of(), shard.chain.certify(shard.chain.getHeight())));
            shard.sendFromPeers(_ -> offer);
        }

        assertThat(getNewestHeader().handover()).isEqualTo(expectedCause);
    }

    @Test
    void recentHandoverExcusesAConstantDelayForOnlyTenSeconds() {
        leadAfterDegradedHandover();

        shard.roundTripMillis = 400;
        assertNoHandoverFor(10_000);

        assertThat(waitForHandover(Handover.DEGRADED)).isLessThan(1500);
    }

    @Test
    void slowLeaderOnSaturatedProcessorsHandsOverDespiteARecentHandover() {
        leadAfterDegradedHandover();
        shard.peerLoopDelayMicros = 20_000;
        shard.roundTripMillis = 400;

        waitForHandover(Handover.DEGRADED);
    }

    @Test
    void recentHandoverExcusesASlowLinkButNoStalledDisk() {
        leadAfterDegradedHandover();

        shard.roundTripMillis = 400;
        assertNoHandoverFor(10_000);
        shard.host.stallDisk(10_000);

        assertThat(waitForHandover(Handover.DEGRADED)).isLessThan(1200);
    }

    @Test
    void rollbackClaimRenewsATermOf15WindowsOnce() {
        closeWindows(14, this::signRollbackClaim);
        assertNoHandoverFor(1000);
        closeWindows(1, this::signRollbackClaim);
        assertThat(waitForHandover(Handover.ROLLBACK)).isLessThan(200);
        shard.waitUntil(() -> shard.replica.getStatus().term() == 2);
        electReplica();

        closeWindows(16, this::signRollbackClaim);

        assertNoHandoverFor(1000);
    }

    /** Only {@link #peer} claims a rollback. */
    private Report signRollbackClaim(int observer) {
        return shard.reports.sign(
                observer,
                new Observation(
                        0,
                        shard.reports.getOpenWindow(),
                        shard.reports.getClockMillis(),
                        shard.peers.with(shard.self),
                        MemberSet.EMPTY,
                        getNewestHeader().term(),
                        false,
                        observer == peer));
    }

    private void closeWindows(int windowCount, IntFunction<Report> signReport) {
        for (int count = 0; count < windowCount; count++) {
            long window = shard.reports.getOpenWindow();
            shard.sendFromPeers(observer -> new RecordOffer(signReport.apply(observer)));
            shard.waitUntil(() ->
                    shard.replica.getCheckpointedState().getHeader().summary().window() > window);
        }
    }

    private void leadAfterDegradedHandover() {
        shard.replica.requestHandover(Handover.DEGRADED);
        shard.waitUntil(() -> shard.replica.getStatus().term() == 2);
        while (shard.getCandidate() != shard.self) {
            shard.endTerm();
        }
        electReplica();
    }

    private long waitForHandover(Handover expectedCause) {
        long elapsedMillis = shard.waitUntil(() -> getNewestHeader().handover() != Handover.NONE);
        assertThat(getNewestHeader().handover()).isEqualTo(expectedCause);
        return elapsedMillis;
    }

    private void assertNoHandoverFor(long durationMillis) {
        long height = shard.chain.getHeight();
        shard.host.runFor(durationMillis);
        assertThat(getNewestHeader().handover()).isEqualTo(Handover.NONE);
        assertThat(shard.chain.getHeight()).isGreaterThan(height);
    }

    private BlockHeader getNewestHeader() {
        return shard.chain.getState().getHeader();
    }
}
