package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.balvane.auditlog.consensus.sync.DownloadModel.SentRequest;
import org.balvane.auditlog.format.MemberSet;
import org.balvane.auditlog.format.peers.SourceSelector;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestSchedulerTest {
    private static final long SMALL_BYTES = 1000;

    /** A block at the peak load. */
    private static final long BLOCK_BYTES = 320_000;

    @ParameterizedTest
    @CsvSource({"25, 1", "25, 50", "25, 300", "220, 1", "220, 50", "220, 300", "1000, 1", "1000, 50", "10000, 1"})
    void windowFillsTheLinkWithAShortQueueAndNoDuplicates(int megabitsPerSecond, int roundTripMillis) {
        DownloadModel model = new DownloadModel(44, megabitsPerSecond, roundTripMillis);
        model.addItems(50_000, BLOCK_BYTES);
        model.runFor(20L * roundTripMillis + 500);

        assertThat(model.measureUtilization(megabitsPerSecond < 100 ? 20_000 : 4000))
                .isGreaterThan(0.95);
        assertThat(model.maxQueueMillis).isLessThan(computeQueueLimitMillis(model, roundTripMillis));
    }

    @Test
    void longFastLinkCarriesFourTimesThePeakRate() {
        DownloadModel model = new DownloadModel(44, 10_000, 300);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(5000);

        assertThat(model.measureUtilization(3000) * 10_000).as("Mbit/s").isGreaterThan(4 * 100);
    }

    @Test
    void shardRateOpensTheWindowOnlyBeforeTheLinkIsMeasured() {
        DownloadModel model = new DownloadModel(44, 25, 50);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(10);
        model.scheduler.recordShardRate(4 * BLOCK_BYTES);
        model.runFor(10);
        assertThat(model.requests).hasSize(4);

        model.runFor(10_000);
        model.maxQueueMillis = 0;
        model.scheduler.recordShardRate(40 * BLOCK_BYTES);
        model.runFor(5000);
        assertThat(model.maxQueueMillis).isLessThan(computeQueueLimitMillis(model, 50));
    }

    @Test
    void shardRateDoesNotOpenTheWindowOfAFullDownlink() {
        DownloadModel model = new DownloadModel(44, 25, 50);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(60);
        assertThat(model.isDownlinkIdle()).isFalse();

        model.scheduler.recordShardRate(40 * BLOCK_BYTES);
        model.runFor(10);

        assertThat(model.requests).hasSize(1);
    }

    @Test
    void slowEventLoopDoesNotShrinkTheWindowBelowTheShardRate() {
        DownloadModel model = new DownloadModel(44, 1000, 50);
        long bytesPerSecond = 40 * BLOCK_BYTES;
        model.scheduler.recordShardRate(bytesPerSecond);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(500);

        SplittableRandom random = new SplittableRandom(1);
        model.isEventLoopSlow = true;
        model.serviceMillis = _ -> random.nextInt(200, 600);
        model.runFor(2000);
        long startBytes = model.deliveredBytes;
        model.runFor(2000);

        assertThat((model.deliveredBytes - startBytes) / 2).isGreaterThan(bytesPerSecond * 3 / 2);
    }

    @Test
    void windowShrinksWhenTheLinkNarrows() {
        DownloadModel model = new DownloadModel(44, 220, 50);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(3000);

        model.megabitsPerSecond = 25;
        model.runFor(5000);
        model.maxQueueMillis = 0;

        assertThat(model.measureUtilization(5000)).isGreaterThan(0.95);
        assertThat(model.maxQueueMillis).isLessThan(computeQueueLimitMillis(model, 50));
    }

    @Test
    void windowRecoversWhenEveryPeerBecomesSlower() {
        DownloadModel model = new DownloadModel(44, 220, 1);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(1000);

        model.serviceMillis = _ -> 100;
        model.runFor(5000);

        assertThat(model.measureUtilization(3000)).isGreaterThan(0.95);
    }

    @Test
    void connectionsOfUnevenSpeedCarryFourTimesThePeakRate() {
        DownloadModel model = new DownloadModel(44, 1000, 50);
        SplittableRandom random = new SplittableRandom(1);
        // As measured on new TCP connections with 2% loss.
        model.serviceMillis = _ -> random.nextInt(10) == 0 ? 30 : random.nextInt(150, 450);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(2000);

        assertThat(model.measureUtilization(5000) * 1000).as("Mbit/s").isGreaterThan(4 * 100);
    }

    @Test
    void requestToAPeerThatReconnectsMovesAtOnce() {
        DownloadModel model = createStalledModel();

        model.scheduler.onReconnection(model.requests.getFirst().peer());
        model.runFor(0);

        assertThat(model.requests).hasSize(2);
    }

    @Test
    void unusedWindowDoesNotGrow() {
        DownloadModel model = new DownloadModel(44, 25, 50);
        for (int i = 0; i < 50; i++) {
            model.fetchItems(1, BLOCK_BYTES);
        }

        model.fetchItems(50, BLOCK_BYTES);

        assertThat(model.maxQueueMillis).isLessThan(computeQueueLimitMillis(model, 50));
    }

    @Test
    void outageLeavesOneRequestOpenAndBacksOff() {
        DownloadModel model = new DownloadModel(44, 1000, 50);
        model.addItems(5000, BLOCK_BYTES);
        model.runFor(2000);
        model.silentPeers = model.holders;
        model.runFor(1000);
        model.requests.clear();

        model.runFor(20_000);

        assertThat(model.requests).hasSizeBetween(5, 15);
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 1000, 1_000_000})
    void faultyPeersThatAnswerLateOrNeverCostLittle(int delayMillis) {
        DownloadModel model = new DownloadModel(44, 1000, 50);
        model.serviceMillis = peer -> peer < 14 ? delayMillis : 1;
        model.addItems(5000, BLOCK_BYTES);

        assertThat(model.measureUtilization(10_000)).isGreaterThan(0.85);
        assertThat(model.requests.stream()
                        .filter(request -> request.peer() < 14)
                        .count())
                .isLessThan(model.requests.size() / 10);
    }

    @Test
    void peerThatWasSilentIsUsedAgain() {
        DownloadModel model = new DownloadModel(2, 1000, 10);
        model.silentPeers = MemberSet.of(0);
        model.fetchItems(50, SMALL_BYTES);
        model.silentPeers = MemberSet.EMPTY;
        model.runFor(60_000);
        model.requests.clear();

        model.fetchItems(10, SMALL_BYTES);

        assertThat(model.requests).filteredOn(request -> request.peer() == 0).hasSizeBetween(4, 6);
    }

    @Test
    void singleRequestsAreSpreadOverTheNearPeers() {
        DownloadModel model = new DownloadModel(8, 1000, 0);
        model.roundTripMillis = peer -> peer < 4 ? 300 : 10;
        // This cancels the model's rounding up, so that the near peers measure exactly alike.
        model.serviceMillis = _ -> -1;

        for (int i = 0; i < 40; i++) {
            model.fetchItems(1, SMALL_BYTES);
        }

        assertThat(model.requests).extracting(SentRequest::peer).containsOnly(4, 5, 6, 7);
    }

    @Test
    void hedgesAskEveryHolderOnceBeforeAnyTwice() {
        DownloadModel model = new DownloadModel(15, 1000, 0);
        model.roundTripMillis = peer -> peer < 14 ? 10 : 2000;
        model.silentPeers = MemberSet.ofAll(14);

        model.fetchItems(1, SMALL_BYTES);

        assertThat(model.requests.get(14).peer()).isEqualTo(14);
        assertThat(model.requests.get(14).timeMillis()).isBetween(14 * 30L, 14 * 40L);
    }

    @Test
    void hedgesShareTheWindow() {
        DownloadModel model = new DownloadModel(44, 1000, 100);
        model.serviceMillis = _ -> 200;

        model.fetchItems(1, BLOCK_BYTES);

        assertThat(model.requests).hasSize(1);
    }

    @Test
    void onlyOneLargeReplyIsHedgedAtATime() {
        DownloadModel model = new DownloadModel(44, 10_000, 100);
        model.fetchItems(500, BLOCK_BYTES);
        model.requests.clear();
        model.serviceMillis = _ -> 200;

        model.addItems(10, BLOCK_BYTES);
        model.runFor(290);

        assertThat(model.requests).hasSize(11);
    }

    @ParameterizedTest
    @ValueSource(longs = {SMALL_BYTES, BLOCK_BYTES})
    void timeoutsFollowSlowReplies(long byteCount) {
        DownloadModel model = new DownloadModel(byteCount == SMALL_BYTES ? 44 : 2, 1000, 10);
        model.serviceMillis = _ -> 1000;
        model.fetchItems(200, byteCount);
        model.requests.clear();

        model.fetchItems(200, byteCount);

        assertThat(model.requests).hasSize(200);
    }

    @Test
    void lostRequestsDoNotRaiseTheTimeout() {
        DownloadModel model = new DownloadModel(1, 1000, 10);
        model.silentPeers = model.holders;
        model.addItems(20, SMALL_BYTES);
        model.runFor(2000);
        model.silentPeers = MemberSet.EMPTY;
        model.fetchItems(0, SMALL_BYTES);

        assertThat(measureRetryMillis(model)).isLessThan(100);
    }

    @Test
    void oldSlowRepliesDoNotRaiseTheTimeout() {
        DownloadModel model = new DownloadModel(44, 1000, 10);
        model.serviceMillis = _ -> 1000;
        model.fetchItems(100, SMALL_BYTES);
        model.runFor(5000);

        assertThat(measureRetryMillis(model)).isLessThan(100);
    }

    @Test
    void onePromptReplyRestoresTheHedgeDelay() {
        DownloadModel model = new DownloadModel(44, 1000, 10);
        model.serviceMillis = _ -> 1000;
        model.fetchItems(200, SMALL_BYTES);
        model.serviceMillis = _ -> 1;
        model.fetchItems(1, SMALL_BYTES);

        assertThat(measureRetryMillis(model)).isLessThan(100);
    }

    @Test
    void largeReplyOfUnknownSizeIsRequestedFewTimes() {
        DownloadModel model = new DownloadModel(44, 25, 50);
        model.isSizeKnown = false;

        model.fetchItems(1, 8_000_000);

        assertThat(model.requests).hasSizeLessThan(12);
    }

    @Test
    void unobtainableItemDoesNotBlockAMoreImportantOne() {
        DownloadModel model = new DownloadModel(4, 1000, 10);
        model.silentPeers = model.holders;
        model.missingBytesByItem.put(50, 8_000_000L);
        model.runFor(10);
        model.silentPeers = MemberSet.EMPTY;

        model.addItems(1, BLOCK_BYTES);
        model.runFor(20);

        assertThat(model.missingBytesByItem).containsOnlyKeys(50);
    }

    @Test
    void requestToAPeerThatBecomesUnusableMovesAtOnce() {
        DownloadModel model = createStalledModel();
        model.usablePeers = model.usablePeers.without(model.requests.getFirst().peer());

        model.runFor(0);
        assertThat(model.requests).hasSize(2);
        model.runFor(5000);

        assertThat(model.requests.stream().skip(1)).allMatch(request -> model.usablePeers.contains(request.peer()));
    }

    @Test
    void refusalMovesTheRequestAtOnceButRoundsArePaced() {
        DownloadModel model = createStalledModel();

        for (int i = 0; i < 300; i++) {
            model.scheduler.onRefusal(_ -> true, model.requests.getLast().peer());
            model.runFor(1);
        }

        assertThat(model.requests).extracting(SentRequest::peer).containsExactlyInAnyOrder(0, 1, 2);
    }

    @Test
    void peerThatRefusedIsNotPreferredForOtherItems() {
        DownloadModel model = createStalledModel();
        int refuser = model.requests.removeFirst().peer();
        model.scheduler.onRefusal(_ -> true, refuser);
        model.silentPeers = MemberSet.EMPTY;

        model.fetchItems(6, SMALL_BYTES);

        assertThat(model.requests).extracting(SentRequest::peer).doesNotContain(refuser);
    }

    @Test
    void replyIsExpectedOnceAndOnlyFromAPeerThatWasAsked() {
        DownloadModel model = createStalledModel();
        int asked = model.requests.getFirst().peer();
        assertThat(MemberSet.select(3, peer -> model.scheduler.isReplyExpected(_ -> true, peer)))
                .containsExactly(asked);

        model.runFor(300);
        assertThat(model.scheduler.hasTimedOut(0)).isTrue();
        assertThat(model.scheduler.isReplyExpected(_ -> true, asked)).isTrue();

        model.scheduler.onReply(0, asked, BLOCK_BYTES);
        assertThat(model.scheduler.isReplyExpected(_ -> true, asked)).isFalse();
    }

    @Test
    void emptyBlocksDoNotEraseTheMeasuredRate() {
        DownloadModel model = new DownloadModel(44, 5, 10);
        model.fetchItems(20, BLOCK_BYTES);
        for (int i = 0; i < 20; i++) {
            model.fetchItems(1, SMALL_BYTES);
        }
        model.requests.clear();

        model.fetchItems(1, BLOCK_BYTES);

        assertThat(model.requests).hasSize(1);
    }

    @Test
    void openRequestsAreSpreadEvenly() {
        DownloadModel model = new DownloadModel(20, 1000, 10);

        model.fetchItems(20, SMALL_BYTES);

        assertThat(model.requests).extracting(SentRequest::peer).doesNotHaveDuplicates();
    }

    @Test
    void onePromptReplyDoesNotRestoreAPeerThatWasSilent() {
        SourceSelector sources = new SourceSelector(2, new SplittableRandom(1), peer -> 50L * peer);
        sources.recordFailure(0, 1000, 0);

        sources.recordReply(0, 0, 1000, 0);

        assertThat(sources.chooseSource(MemberSet.ofAll(2), 0)).isEqualTo(1);
    }

    @Test
    void timeoutAdaptsEvenIfEveryLargeRequestWasRepeated() {
        DownloadModel model = new DownloadModel(1, 1000, 10);
        model.serviceMillis = _ -> 1000;
        model.fetchItems(1, BLOCK_BYTES);
        model.requests.clear();

        model.fetchItems(1, BLOCK_BYTES);

        assertThat(model.requests).hasSize(1);
    }

    @Test
    void hedgeDoesNotGoToThePeerThatIsLate() {
        assertThat(measureRetryMillis(new DownloadModel(1, 1000, 100)))
                .isEqualTo(2 * measureRetryMillis(new DownloadModel(2, 1000, 100)));
    }

    @Test
    void backoffForAnUnknownSizeStaysWithinTheLimitForResuming() {
        DownloadModel model = new DownloadModel(1, 1000, 10);
        model.isSizeKnown = false;
        model.silentPeers = model.holders;
        model.addItems(1, SMALL_BYTES);
        model.runFor(100_000);
        model.silentPeers = MemberSet.EMPTY;

        assertThat(model.fetchItems(0, SMALL_BYTES)).isLessThan(6000);
    }

    /** Returns a model of three silent peers, one of which has been asked for item 0. */
    private static DownloadModel createStalledModel() {
        DownloadModel model = new DownloadModel(3, 1000, 10);
        model.silentPeers = model.holders;
        model.addItems(1, BLOCK_BYTES);
        model.runFor(1);
        return model;
    }

    /** Returns the time between the first two requests for a new item that no peer supplies. */
    private static long measureRetryMillis(DownloadModel model) {
        model.silentPeers = model.holders;
        model.requests.clear();
        model.addItems(1, SMALL_BYTES);
        model.runFor(10_000);
        return model.requests.get(1).timeMillis() - model.requests.getFirst().timeMillis();
    }

    /** A block is indivisible, so two of them may wait besides the tolerated delay. */
    private static double computeQueueLimitMillis(DownloadModel model, long roundTripMillis) {
        return 35 + 0.7 * roundTripMillis + 2 * model.computeTransferMillis(BLOCK_BYTES);
    }
}
