package org.balvane.auditlog.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.balvane.auditlog.consensus.MeasuredNode;
import org.balvane.auditlog.consensus.MeasuredNode.Figures;
import org.balvane.auditlog.consensus.congestion.Uplink;
import org.balvane.auditlog.consensus.message.Message;
import org.balvane.auditlog.consensus.safety.BlockKey;
import org.balvane.auditlog.consensus.safety.PendingBlock;
import org.balvane.auditlog.consensus.timing.Timeouts;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.PayloadDescriptor;
import org.balvane.auditlog.ledger.LedgerState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader of 45 members, of which three may lag without effect. */
class BlockScheduleTest {
    private final MeasuredNode node = new MeasuredNode(45);
    private int dataChunkCount = 33;
    private final BlockSchedule schedule = new BlockSchedule(
            node.context, node.progress, node.estimator, node.tree, node.uplink, node.window, () -> dataChunkCount);
    private final BlockHeader termStart = node.chain.startTerm(0).header();

    @ParameterizedTest
    @CsvSource({"0, 1000, 25", "3, 1000, 25", "4, 1000, 62", "14, 1000, 62", "14, 3000, 25"})
    void blocksAreRarerOnlyWhileSeveralPeersLagOnTheLivePath(int peerCount, long lagMillis, long expectedMillis) {
        commitBlock(1, 100);
        delayPeers(peerCount, lagMillis);

        assertThat(getIntervalMillis()).isEqualTo(expectedMillis);
    }

    @ParameterizedTest
    @CsvSource({"2, 100, 62", "2, 1000, 62", "2, 5000, 62", "2, 13000, 40", "2, 40000, 25", "1, 1000, 25", "0, 100, 25"
    })
    void intervalFallsWithTheSquareRootOfAConcurrentLoad(int bundleCount, int bytesPerMilli, long expectedMillis) {
        commitBlock(1, 100);
        int entryBytes = (int) (bytesPerMilli * node.window.getPeriodMillis() / 100);
        List<PendingBlock> blocks =
                Stream.generate(() -> proposeBlock(entryBytes)).limit(100).toList();
        node.host.runFor(100);
        node.window.recordCommit(blocks);
        schedule.recordBlock(bundleCount);

        assertThat(getIntervalMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void leaderThatTakesOverALoadStartsWithTheShortestInterval() {
        commitBlock(1000, 100);
        schedule.recordBlock(2);

        schedule.onTermStart();

        assertThat(getIntervalMillis()).isEqualTo(25);
        node.host.runFor(LedgerState.WINDOW_MILLIS);
        assertThat(getIntervalMillis()).isEqualTo(62);
    }

    @Test
    void peersThatCatchUpCountIfTheirProcessorsAreSaturated() {
        commitBlock(1, 100);
        node.measurePeers(delayPeers(4, 3000), new Figures(60, 0, 20_000, Integer.MAX_VALUE));

        assertThat(getIntervalMillis()).isEqualTo(62);
    }

    @ParameterizedTest
    @CsvSource({"1000, 25", "5000, 60", "40000, 125"})
    void intervalFollowsTheWaitForAProcessor(int loopDelayMicros, long expectedMillis) {
        node.measurePeers(node.context.getOtherVoters(), new Figures(60, 0, loopDelayMicros, Integer.MAX_VALUE));

        assertThat(getIntervalMillis()).isEqualTo(expectedMillis);
    }

    @Test
    void onlyFullBlocksWithAFullQueueIgnoreThatWait() {
        node.measurePeers(node.context.getOtherVoters(), new Figures(60, 0, 5000, Integer.MAX_VALUE));
        int fullBytes = (int) schedule.getMaxBlockBytes();
        BlockHeader full = proposeBlock(fullBytes).getHeader();

        assertThat(schedule.getIntervalMillis(full, fullBytes)).isEqualTo(25);
        assertThat(schedule.getIntervalMillis(full, 1000)).isEqualTo(60);
        assertThat(schedule.getIntervalMillis(termStart, fullBytes)).isEqualTo(60);
    }

    @Test
    void queueingBlocksLengthenTheInterval() {
        commitBlock(1, 100);
        commitBlock(1, 400);

        assertThat(getIntervalMillis()).isBetween(50L, 75L);
    }

    @Test
    void slowBlocksAreSpreadOverTheWindow() {
        commitBlock(1, 1600);

        assertThat(getIntervalMillis()).isEqualTo(1600 / BlockSchedule.MAX_WINDOW_BLOCK_COUNT);
    }

    @Test
    void fixedCostsLengthenTheIntervalUpToAQuarterOfThePeriod() {
        commitBlock(1, 100);
        narrowLinks(6600);
        assertThat(getIntervalMillis()).isEqualTo(80);
        narrowLinks(1000);
        assertThat(getIntervalMillis()).isEqualTo(node.window.getPeriodMillis() / 4);
    }

    @Test
    void windowClosesAtItsBlockCount() {
        for (int count = 0; count < BlockSchedule.MAX_WINDOW_BLOCK_COUNT; count++) {
            assertThat(getByteLimit()).isPositive();
            proposeBlock(1);
        }

        assertThat(getByteLimit()).isZero();
    }

    @Test
    void windowClosesAfterThreeBlocksOfTheLargestSize() {
        for (int count = 0; count < 3; count++) {
            assertThat(getByteLimit()).isEqualTo(schedule.getMaxBlockBytes());
            proposeBlock((int) getByteLimit());
        }

        assertThat(getByteLimit()).isZero();
    }

    @Test
    void overdueBlockClosesTheWindowOfItsOwnTerm() {
        proposeBlock(1);
        node.host.runFor(node.window.getPeriodMillis());
        assertThat(getByteLimit()).isPositive();
        node.host.runFor(1);
        assertThat(getByteLimit()).isZero();
        node.chain.startTerm(0);
        assertThat(getByteLimit()).isPositive();
    }

    @Test
    void blocksGrowWithTheThroughputUpToTheLimitOfTheLinks() {
        long initialBytes = schedule.getMaxBlockBytes();
        commitBlock(200_000, 100);
        assertThat(schedule.getMaxBlockBytes()).isGreaterThan(initialBytes);
        narrowLinks(800);
        dataChunkCount = 2;
        assertThat(getByteLimit()).isEqualTo(2 * Uplink.BURST_MILLIS * node.uplink.getQuorumRate());
    }

    @Test
    void nextBlockWaitsUntilNarrowLinksHaveCarriedThePreviousOne() {
        assertThat(getSendDelayMillis(330_000)).isZero();
        narrowLinks(4000);
        long sendMillis = 44L * (10_000 + Message.PACKET_BYTES) / node.uplink.getQuorumRate();
        assertThat(getSendDelayMillis(330_000)).isEqualTo(sendMillis);
        delayPeers(1, 1000);
        assertThat(getSendDelayMillis(330_000)).isEqualTo(sendMillis + sendMillis / 5);
    }

    @Test
    void halfOfTheWindowDelaysTheNextBlockByHalfOfABlocksTime() {
        commitBlock(1, 100);

        assertThat(getSendDelayMillis((int) node.window.getLimitBytes() / 2)).isEqualTo(50);
    }

    @Test
    void narrowLinksNeverDelayABlockBeyondTheIdleInterval() {
        narrowLinks(4000);

        assertThat(getSendDelayMillis(Limits.MAX_PAYLOAD_BYTES)).isEqualTo(Timeouts.IDLE_INTERVAL_MILLIS);
    }

    private void narrowLinks(int pacingRate) {
        node.measurePeers(node.context.getOtherVoters(), new Figures(60, 0, 0, pacingRate));
    }

    /** Makes peers 1 to {@code peerCount} lack a checkpoint that is {@code lagMillis} old, and returns them. */
    private MemberSet delayPeers(int peerCount, long lagMillis) {
        node.progress.update(1, 0, 0);
        for (int member : node.context.getOtherVoters()) {
            node.progress.recordMessage(member);
            node.progress.recordHeight(member, member <= peerCount ? 0 : 1, 1);
        }
        node.progress.update(1, lagMillis, 0);
        return MemberSet.ofAll(peerCount + 1).without(0);
    }

    private PendingBlock proposeBlock(int entryBytes) {
        Block block = node.chain.appendEntries(1, entryBytes);
        return Objects.requireNonNull(
                node.tree.trackProposal(BlockKey.of(block.header().computeId()), block.signedHeader()));
    }

    /** Only the window learns of the commit. */
    private void commitBlock(int entryBytes, long blockMillis) {
        PendingBlock block = proposeBlock(entryBytes);
        node.host.runFor(blockMillis);
        node.window.recordCommit(List.of(block));
    }

    private long getIntervalMillis() {
        return schedule.getIntervalMillis(termStart, 0);
    }

    private long getByteLimit() {
        LedgerState tip = node.chain.getState();
        return schedule.getByteLimit(tip, tip.getHeader().leadership().startHeight());
    }

    private long getSendDelayMillis(int payloadLength) {
        long nowMillis = node.host.getTimeMillis();
        return schedule.getSendableMillis(nowMillis, new PayloadDescriptor(Hash.ZERO, payloadLength, 33, Hash.ZERO))
                - nowMillis;
    }
}
