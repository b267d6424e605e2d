package org.balvane.auditlog.consensus.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.balvane.auditlog.consensus.MeasuredNode;
import org.balvane.auditlog.consensus.MeasuredNode.Figures;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Member 0 of seven, whose hop is 30 ms. */
class TimeoutsTest {
    private static final long MEBIBYTE = 1 << 20;

    private final MeasuredNode node = new MeasuredNode(7);
    private final Timeouts timeouts = new Timeouts(node.context, node.estimator, node.uplink);

    @BeforeEach
    void measureRoundTrips() {
        node.measurePeers(node.context.getOtherVoters(), Figures.ofRoundTrip(60));
    }

    @ParameterizedTest
    @CsvSource({"0, 30", "2, 30", "3, 200"})
    void timeoutsFollowOnlyMoreThanFSlowPeers(int slowPeerCount, long expectedHopMillis) {
        node.measurePeers(MemberSet.ofAll(slowPeerCount + 1).without(0), Figures.ofRoundTrip(400));

        assertThat(timeouts.getMillis(Deadline.ELECTION, 0)).isEqualTo(720 + 3 * expectedHopMillis);
        assertThat(timeouts.getMillis(Deadline.CHECKPOINT, 0)).isEqualTo(720 + 5 * expectedHopMillis);
        assertThat(timeouts.getRetransmissionMillis()).isEqualTo(100 + 2 * expectedHopMillis);
        assertThat(timeouts.getSilenceMillis()).isEqualTo(550 + expectedHopMillis);
    }

    @Test
    void outageCountsAsAHopOfTwoSeconds() {
        node.measurePeers(node.context.getOtherVoters(), Figures.ofRoundTrip(60_000));

        assertThat(timeouts.getRetransmissionMillis()).isEqualTo(4100);
    }

    @Test
    void payloadTakesNoTimeOnFastLinksWhateverFPeersClaim() {
        node.measurePeers(MemberSet.of(1, 2), new Figures(60, 2000, 0, 1));

        assertThat(timeouts.getTransferMillis(MEBIBYTE)).isZero();
    }

    @Test
    void narrowLinksGetMoreThanTheTimeToSendThePayloadTwice() {
        node.measurePeers(MemberSet.of(1, 2, 3), new Figures(60, 0, 0, 4096));

        assertThat(timeouts.getMillis(Deadline.CHECKPOINT, MEBIBYTE) - timeouts.getMillis(Deadline.CHECKPOINT, 0))
                .isBetween(3 * 256L, 4 * 256L);
    }

    @Test
    void slowDisksGetOneSyncForEachLargestBundle() {
        node.measurePeers(node.context.getOtherVoters(), new Figures(60, 100, 0, Integer.MAX_VALUE));

        assertThat(timeouts.getTransferMillis(3L * Limits.MAX_SUBMITTED_BUNDLE_BYTES))
                .isEqualTo(300);
    }

    @Test
    void failedTermsShortenALeadersTimeoutButNotTheTurnaround() {
        MeasuredNode node = new MeasuredNode(45);
        node.measurePeers(node.context.getOtherVoters(), Figures.ofRoundTrip(60));
        Timeouts timeouts = new Timeouts(node.context, node.estimator, node.uplink);
        long turnaroundMillis = timeouts.getTurnaroundMillis(0);

        timeouts.setRun(new FailedRun(2, 5000));

        assertThat(timeouts.getMillis(Deadline.ELECTION, 0)).isEqualTo(210);
        assertThat(timeouts.getTurnaroundMillis(0)).isEqualTo(turnaroundMillis);
        assertThat(timeouts.getSustainedTurnaroundMillis(0)).isLessThan(turnaroundMillis);
    }

    @Test
    void idleIntervalAndTurnaroundGrowAfterFiveSecondsWithoutEntries() {
        checkpointEntries(1, 0);
        long turnaroundMillis = timeouts.getTurnaroundMillis(0);
        node.host.runFor(4999);
        timeouts.onCheckpoint(node.chain.appendRecords(List.of()).header());
        assertThat(timeouts.getIdleIntervalMillis()).isEqualTo(250);

        node.host.runFor(1);

        assertThat(timeouts.getIdleIntervalMillis()).isEqualTo(500);
        assertThat(timeouts.getTurnaroundMillis(0)).isEqualTo(turnaroundMillis + 250);
    }

    @Test
    void shardIsBusyOnlyWhileEntriesFollowClosely() {
        checkpointEntries(30, 50);
        assertThat(timeouts.isShardBusy()).isTrue();
        checkpointEntries(1, 300);
        assertThat(timeouts.isShardBusy()).isFalse();
        checkpointEntries(30, 50);
        assertThat(timeouts.isShardBusy()).isTrue();
        node.host.runFor(1000);
        assertThat(timeouts.isShardBusy()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "400, 100", "2000, 500", "60000, 500"})
    void allowedBlockIntervalGrowsWithTheTermsAge(long termAgeMillis, long expectedMillis) {
        assertThat(Timeouts.getMaxBlockIntervalMillis(termAgeMillis)).isEqualTo(expectedMillis);
    }

    private void checkpointEntries(int blockCount, long intervalMillis) {
        for (int count = 0; count < blockCount; count++) {
            node.host.runFor(intervalMillis);
            timeouts.onCheckpoint(node.chain.appendEntries(1, 1).header());
        }
    }
}
