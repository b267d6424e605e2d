package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.progress.PathSample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rates are bytes per millisecond. Rounds take 200 ms and round trips 50 ms. */
class CongestionControllerTest {
    private static final long CAPACITY = 10_000;
    private final CongestionController controller = new CongestionController();

    @Test
    void jitterAndRandomLossSetNoLimit() {
        finishRound(CAPACITY, new PathSample(25, 0.05, 10_000, CAPACITY, 50));
        finishRound(CAPACITY, new PathSample(0, 0.15, 20, CAPACITY, 50));
        assertThat(controller.getRate()).isEqualTo(CongestionController.UNLIMITED_RATE);
        assertThat(controller.isSaturated()).isFalse();
    }

    @Test
    void queueSetsTheRateBelowTheDeliveryRate() {
        assertThat(finishRound(3 * CAPACITY, createSample(30, CAPACITY))).isTrue();
        assertThat(controller.getRate()).isEqualTo(9000);
        assertThat(controller.isSaturated()).isTrue();
    }

    @Test
    void saturationOutlastsOneIdleRound() {
        congest();
        finishIdleRounds(1, false);
        assertThat(controller.isSaturated()).isTrue();
        finishIdleRounds(3, false);
        assertThat(controller.isSaturated()).isFalse();
    }

    @Test
    void congestionWhileLittleIsSentIsNoSaturation() {
        congest();
        finishRound(2000, createSample(30, 2000));
        assertThat(controller.isSaturated()).isFalse();
    }

    @Test
    void lossWithoutDelayIsCongestion() {
        PathSample sample = new PathSample(0, 0.2, 1000, CAPACITY, 50);
        assertThat(controller.isCongested(sample)).isTrue();
        finishRound(2 * CAPACITY, sample);
        assertThat(controller.getRate()).isEqualTo(9000);
    }

    @Test
    void lossThatOutlastsADecreaseRestoresTheEarlierRate() {
        startRandomLoss();

        for (int round = 0; round < 20; round++) {
            assertThat(finishRound(3 * CAPACITY, new PathSample(40, 0.17, 1000, 3 * CAPACITY, 50)))
                    .isFalse();
        }
        assertThat(controller.getRate()).isEqualTo(CongestionController.UNLIMITED_RATE);
        assertThat(controller.isSaturated()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0.5, 40", "0.17, 100"})
    void bottleneckBehindRandomLossIsCongestion(double lossRate, long queueMillis) {
        startRandomLoss();

        assertThat(finishRound(3 * CAPACITY, new PathSample(queueMillis, lossRate, 1000, 2 * CAPACITY, 50)))
                .isTrue();
    }

    @Test
    void lossThatEndsWithADecreaseIsASaturation() {
        finishUnlimitedRounds(2 * CAPACITY, 0);
        finishRound(2 * CAPACITY, new PathSample(0, 0.2, 1000, CAPACITY, 50));
        assertThat(controller.isSaturated()).isFalse();

        finishRound(9000, createSample(0, 9000));

        assertThat(controller.getRate()).isLessThan(2 * CAPACITY);
        assertThat(controller.isSaturated()).isTrue();
    }

    @Test
    void longQueueIsDrainedBeforeTheRateReturns() {
        finishRound(3 * CAPACITY, createSample(1000, CAPACITY));
        assertThat(controller.getRate()).isEqualTo(5000);
        finishClearRounds(1, 0);
        assertThat(controller.getRate()).isEqualTo(9000);
    }

    @Test
    void nodeThatSendsLittleIgnoresCongestion() {
        assertThat(finishRound(400, createSample(100, 400))).isFalse();
    }

    @Test
    void rateNeverFallsBelow32PacketsPerRoundTrip() {
        finishRound(CAPACITY, createSample(100, 1));
        assertThat(controller.getRate()).isEqualTo(480);
    }

    @Test
    void leastRateRisesWhenTheRoundTripShortens() {
        finishRound(CAPACITY, createSample(100, 1));
        finishRound(480, new PathSample(0, 0, 1000, 480, 0));
        assertThat(controller.getRate()).isEqualTo(960);
    }

    @Test
    void stepsAreLargeAfterOneCongestionAndSmallAfterTwo() {
        congest();
        finishClearRounds(2, 0);
        assertThat(controller.getRate()).isEqualTo(9900);
        congest();
        finishClearRounds(2, 0);
        assertThat(controller.getRate()).isBetween(9001L, 9200L);
    }

    @Test
    void delayOverSeveralRoundsIsOneCongestion() {
        congest();
        congest();
        finishClearRounds(2, 0);
        assertThat(controller.getRate()).isEqualTo(9900);
    }

    @ParameterizedTest
    @CsvSource({"0.7, 0", "0, 600"})
    void knownCapacityFallsToAThirdInOneRoundOfLossOrQueueGrowth(double lossRate, long queueMillis) {
        congest();
        finishRound(CAPACITY, new PathSample(queueMillis, lossRate, 1000, 3000, 50));
        assertThat(controller.getRate()).isLessThanOrEqualTo(2700);
    }

    @Test
    void growingQueueShortensTheStep() {
        congest();
        finishClearRounds(2, 5);
        assertThat(controller.getRate()).isBetween(9050L, 9200L);
    }

    @Test
    void knownBottleneckHasALowerThreshold() {
        congest();
        finishClearRounds(1, 0);
        assertThat(finishRound(CAPACITY, createSample(11, CAPACITY))).isTrue();
    }

    @Test
    void stepsGrowWhileNoQueueForms() {
        congest();
        congest();
        finishClearRounds(20, 0);
        assertThat(controller.getRate()).isGreaterThan(2 * CAPACITY);
    }

    @Test
    void unusedRateStaysNearTheCapacityUntilThatIsOutOfDate() {
        congest();
        finishIdleRounds(30, false);
        assertThat(controller.getRate()).isBetween(11_000L, 11_001L);
        finishIdleRounds(10, false);
        assertThat(controller.getRate()).isGreaterThan(2 * CAPACITY);
    }

    @Test
    void capacityStaysKnownLongerWhilePeersAreSaturated() {
        congest();
        finishIdleRounds(100, true);
        assertThat(controller.getRate()).isBetween(11_000L, 11_001L);
    }

    @Test
    void lowSampleLowersTheKnownCapacityByAFifth() {
        congest();
        finishRound(2000, createSample(30, 2000));
        assertThat(controller.getRate()).isEqualTo(7200);
    }

    @Test
    void firstCapacityIsTheRateAtWhichABurstDrained() {
        finishUnlimitedRounds(CAPACITY, 0.02);
        controller.finishRound(200, 200 * 2000, 12_000, new PathSample(50, 0, 1000, 2000, 50), false);
        assertThat(controller.getRate()).isEqualTo(5250);
    }

    @Test
    void firstCapacityExceedsNoRateThatWasDelivered() {
        finishUnlimitedRounds(4000, 0.02);
        controller.finishRound(200, 200 * 2000, 50_000, new PathSample(30, 0, 1000, 2000, 50), false);
        assertThat(controller.getRate()).isBetween(3590L, 3600L);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0.02, false"})
    void knownBottleneckHasALossThresholdNearTheRandomLoss(double randomLossRate, boolean isDecreaseExpected) {
        finishUnlimitedRounds(CAPACITY, randomLossRate);
        congest();
        assertThat(finishRound(CAPACITY, new PathSample(0, 0.04, 1000, CAPACITY, 50)))
                .isEqualTo(isDecreaseExpected);
    }

    @ParameterizedTest
    @CsvSource({"44, true", "40, true", "30, false"})
    void randomLossOfTheBestPathsIsForgottenWhenFewPathsAreLeft(int pathCount, boolean isDecreaseExpected) {
        controller.setPathCount(44);
        finishUnlimitedRounds(CAPACITY, 0);
        congest();
        controller.setPathCount(pathCount);
        assertThat(finishRound(CAPACITY, new PathSample(0, 0.025, 1000, CAPACITY, 50)))
                .isEqualTo(isDecreaseExpected);
    }

    @Test
    void saturatedPeersLowerTheQueueThreshold() {
        assertThat(controller.finishRound(200, 200 * CAPACITY, CAPACITY, createSample(11, CAPACITY), true))
                .isTrue();
    }

    @Test
    void rateStaysNearTheDeliveriesWhileBytesWaitInSockets() {
        congest();
        for (int round = 0; round < 20; round++) {
            finishRound(controller.getRate(), createSample(0, CAPACITY));
        }
        assertThat(controller.getRate()).isLessThan(12_500);
    }

    @Test
    void higherDeliveriesRaiseTheKnownCapacity() {
        congest();
        finishClearRounds(15, 0);
        finishRound(2000, createSample(30, 2000));
        assertThat(controller.getRate()).isGreaterThan(15_000);
    }

    @Test
    void queueThatIgnoresTheDecreaseRestoresTheFirstCapacity() {
        congest();
        for (int round = 0; round < 2; round++) {
            finishRound(controller.getRate(), createSample(30, controller.getRate()));
        }
        assertThat(controller.getRate()).isLessThan(8000);
        finishRound(controller.getRate(), createSample(30, controller.getRate()));
        assertThat(controller.getRate()).isEqualTo(9000);
        assertThat(controller.isSaturated()).isFalse();
    }

    /** The queue is another flow's: it neither drains nor stays level, so no single episode looks external. */
    @Test
    void delayWithoutLossLeavesHalfOfTheRate() {
        congest();
        finishClearRounds(2, 0);
        for (int count = 0; count < 50; count++) {
            finishClearRounds(2, 20);
            finishClearRounds(1, 8);
        }
        assertThat(controller.getRate()).isGreaterThan(CAPACITY * 2 / 5);
    }

    @ParameterizedTest
    @CsvSource({"0.8, 0", "0, 800"})
    void lossOrASteepQueueLowersTheReservedRate(double lossRate, long queueMillis) {
        congest();
        finishClearRounds(2, 0);
        finishRound(CAPACITY, new PathSample(queueMillis, lossRate, 1000, 2000, 50));
        assertThat(controller.getRate()).isLessThan(2000);
    }

    @Test
    void leaderRegainsHalfOfItsRateWhenAQueueOutlastsTheLossOfAStartingFlow() {
        controller.setCompetitiveRate(CAPACITY);
        overflowBuffer();

        finishClearRounds(1, 60);
        finishClearRounds(1, 30);

        assertThat(controller.getRate()).isGreaterThanOrEqualTo(4500);
    }

    @ParameterizedTest
    @CsvSource({"0, 60", "10000, 0", "10000, 400"})
    void rateStaysLowAtAFollowerOrIfTheQueueEmptiesOrIsDeep(long competitiveRate, long queueMillis) {
        controller.setCompetitiveRate(competitiveRate);
        overflowBuffer();

        finishClearRounds(1, queueMillis);
        finishClearRounds(1, queueMillis / 2);

        assertThat(controller.getRate()).isLessThan(2000);
    }

    @Test
    void competingLeaderYieldsToLossButToDelayOnlyAboveTheCompetitiveRate() {
        controller.setCompetitiveRate(CAPACITY);
        overflowBuffer();
        for (int count = 0; count < 4; count++) {
            for (long queueMillis = 20; queueMillis <= 100; queueMillis += 20) {
                finishClearRounds(1, queueMillis);
            }
        }
        assertThat(controller.getRate()).isBetween(CAPACITY * 2 / 3, CAPACITY * 3 / 2);

        assertThat(finishRound(controller.getRate(), new PathSample(100, 0.2, 1000, 5000, 50)))
                .isTrue();
    }

    @Test
    void idleRoundAfterADecreaseDoesNotLowerTheCapacity() {
        congest();
        finishRound(100, createSample(60, 100));
        assertThat(controller.getRate()).isGreaterThan(8000);
    }

    /** The first samples after the decrease have too few packets to show the loss. */
    private void startRandomLoss() {
        assertThat(finishRound(CAPACITY, new PathSample(0, 0.17, 1000, CAPACITY, 50)))
                .isTrue();
        finishRound(CAPACITY / 2, new PathSample(40, 0.1, 20, CAPACITY / 2, 50));
        finishRound(CAPACITY / 2, new PathSample(40, 0.18, 200, CAPACITY / 2, 50));
    }

    private void congest() {
        finishRound(CAPACITY, createSample(30, CAPACITY));
    }

    private void overflowBuffer() {
        congest();
        finishRound(CAPACITY, new PathSample(90, 0.85, 1000, 1000, 50));
    }

    private void finishClearRounds(int roundCount, long queueMillis) {
        for (int round = 0; round < roundCount; round++) {
            finishRound(controller.getRate(), createSample(queueMillis, controller.getRate()));
        }
    }

    private void finishUnlimitedRounds(long sendRate, double lossRate) {
        for (int round = 0; round < 10; round++) {
            finishRound(sendRate, new PathSample(0, lossRate, 1000, (double) sendRate, 50));
        }
    }

    private void finishIdleRounds(int roundCount, boolean arePeersSaturated) {
        for (int round = 0; round < roundCount; round++) {
            controller.finishRound(200, 20_000, 100, createSample(0, 100), arePeersSaturated);
        }
    }

    private boolean finishRound(long sendRate, PathSample sample) {
        return controller.finishRound(200, 200 * sendRate, (double) sendRate, sample, false);
    }

    private static PathSample createSample(long queueMillis, long deliveryRate) {
        return new PathSample(queueMillis, 0.02, 1000, (double) deliveryRate, 50);
    }
}
