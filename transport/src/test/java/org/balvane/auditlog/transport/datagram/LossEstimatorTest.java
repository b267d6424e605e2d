package org.balvane.auditlog.transport.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LossEstimatorTest {
    private static final int SAMPLE_SIZE = 400;

    private final LossEstimator estimator = new LossEstimator();
    private int sentCount;
    private int receivedCount;

    @BeforeEach
    void recordLosslessSample() {
        estimator.recordCounts(0, 0);
        recordSample(0);
    }

    @Test
    void followsIndependentLoss() {
        for (int i = 0; i < 40; i++) {
            estimator.recordBatch(true);
            estimator.recordBatch(false);
            assertThat(recordSample(20)).isTrue();
        }
        assertThat(estimator.getLossRate()).isBetween(0.049, 0.051);
    }

    @Test
    void followsHeavyLossThatParityRepairs() {
        for (int i = 0; i < 40; i++) {
            assertThat(recordSample(68)).isTrue();
        }
        assertThat(estimator.getLossRate()).isBetween(0.169, 0.171);
    }

    @Test
    void ignoresBursts() {
        for (int lostCount : new int[] {30, 0, 390, 200, 0, 390}) {
            for (int i = 0; i < lostCount / 10; i++) {
                estimator.recordBatch(true);
            }
            estimator.recordBatch(false);
            assertThat(recordSample(lostCount)).isTrue();
        }
        assertThat(estimator.getLossRate()).isZero();
    }

    @Test
    void reportsCongestionOncePerThreeLossySamples() {
        estimator.setSaturated(true);
        for (int i = 0; i < 2; i++) {
            assertThat(recordSample(60)).isTrue();
            assertThat(recordSample(60)).isTrue();
            assertThat(recordSample(60)).isFalse();
        }
    }

    @Test
    void reportsCongestionOfAnUnsaturatedLinkAboveAQuarterOfLoss() {
        for (int i = 0; i < 6; i++) {
            assertThat(recordSample(96)).isTrue();
        }
        assertThat(recordSample(104)).isTrue();
        assertThat(recordSample(104)).isTrue();
        assertThat(recordSample(104)).isFalse();
    }

    private boolean recordSample(int lostCount) {
        sentCount += SAMPLE_SIZE;
        receivedCount += SAMPLE_SIZE - lostCount;
        return estimator.recordCounts(sentCount, receivedCount);
    }
}
