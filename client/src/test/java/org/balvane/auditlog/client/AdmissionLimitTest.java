package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.format.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A queue in virtual time, whose shard saves a fixed number of bytes per step. */
final class AdmissionLimitTest {
    private static final int STEP_MILLIS = 50;

    private final AdmissionLimit limit = new AdmissionLimit(0);
    private long nowMillis;
    private long queuedBytes;
    private long refusedBytes;
    private long savedBytes;
    private boolean isWarmingUp;

    /** The send window holds {@code latencyMillis} of what the shard saves. */
    private void runLoad(long durationMillis, long offeredPerStep, long savedPerStep, long latencyMillis) {
        savedBytes = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += STEP_MILLIS) {
            limit.recordOffered(offeredPerStep);
            long admittedBytes = Math.clamp(limit.getLimitBytes() - queuedBytes, 0, offeredPerStep);
            refusedBytes += offeredPerStep - admittedBytes;
            queuedBytes += admittedBytes;
            long stepBytes = Math.min(queuedBytes, savedPerStep);
            if (stepBytes > 0) {
                queuedBytes -= stepBytes;
                savedBytes += stepBytes;
                long sentBytes = Math.min(queuedBytes, savedPerStep * latencyMillis / STEP_MILLIS);
                limit.recordSaved(nowMillis, stepBytes, queuedBytes, sentBytes, isWarmingUp);
            }
        }
    }

    @Test
    void overloadLimitsTheQueueAndKeepsTheRate() {
        runLoad(10_000, 300, 100, 500);
        runLoad(10_000, 300, 100, 500);
        assertThat(queuedBytes * STEP_MILLIS / 100).isLessThanOrEqualTo(1500);
        assertThat(savedBytes).isEqualTo(10_000 / STEP_MILLIS * 100);
    }

    @Test
    void limitExceedsTheWindowOfASlowShard() {
        runLoad(30_000, 300, 100, 5000);
        assertThat(limit.getLimitBytes()).isBetween(5500L / STEP_MILLIS * 100, 6500L / STEP_MILLIS * 100);
    }

    @Test
    void limitEndsWithTheOverload() {
        runLoad(10_000, 300, 100, 500);
        runLoad(3000, 70, 100, 500);
        assertThat(limit.getLimitBytes()).isEqualTo(AdmissionLimit.UNLIMITED);
    }

    @Test
    void backlogOfAnOutageCausesNoRefusal() {
        runLoad(5000, 80, 100, 200);
        runLoad(10_000, 80, 0, 200);
        runLoad(60_000, 80, 100, 200);
        assertThat(refusedBytes).isZero();
        assertThat(queuedBytes).isZero();
    }

    /** The queue grows slightly before the stall, and the send window needs a second to open after it. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 1500, 3000})
    void stallWithASlowResumptionCausesNoRefusal(int stallMillis) {
        runLoad(5000, 100, 100, 200);
        runLoad(1000, 100, 95, 200);
        runLoad(stallMillis, 100, 0, 200);
        runLoad(1100, 100, 50, 200);
        runLoad(5000, 100, 300, 200);
        assertThat(refusedBytes).isZero();
        assertThat(queuedBytes).isZero();
    }

    @Test
    @ExpectedFailure(message = "refused bytes")
    void slowdownOfThreeSecondsCausesNoRefusal() {
        runLoad(5000, 100, 100, 200);
        runLoad(3000, 100, 40, 200);
        runLoad(5000, 100, 300, 200);

        assertThat(refusedBytes).as("refused bytes").isZero();
    }

    @Test
    void overloadAfterAStallIsLimitedWithinThreePeriods() {
        runLoad(5000, 100, 100, 200);
        runLoad(2000, 100, 0, 200);
        runLoad(1550, 100, 50, 200);
        assertThat(limit.getLimitBytes()).isLessThan(queuedBytes);
    }

    @Test
    void overloadWithRareBurstsOfReceiptsIsLimited() {
        for (int burst = 0; burst < 4; burst++) {
            runLoad(1200, 300, 0, 50);
            runLoad(STEP_MILLIS, 300, 2500, 50);
        }
        assertThat(limit.getLimitBytes()).isLessThan(queuedBytes);
    }

    @Test
    void onePeriodWithFewReceiptsCausesNoRefusal() {
        runLoad(5000, 100, 100, 200);
        runLoad(1000, 100, 95, 200);
        runLoad(550, 100, 10, 200);
        runLoad(5000, 100, 200, 200);
        assertThat(refusedBytes).isZero();
        assertThat(queuedBytes).isZero();
    }

    @Test
    void burstCausesNoRefusal() {
        runLoad(5000, 10, 100, 200);
        runLoad(STEP_MILLIS, 20_000, 100, 200);
        runLoad(20_000, 10, 100, 200);
        assertThat(refusedBytes).isZero();
        assertThat(queuedBytes).isZero();
    }

    @Test
    void backlogOfAColdStartCausesNoRefusal() {
        isWarmingUp = true;
        runLoad(8000, 80, 30, 500);
        isWarmingUp = false;
        runLoad(30_000, 80, 100, 200);
        assertThat(refusedBytes).isZero();
        assertThat(queuedBytes).isZero();
    }
}
