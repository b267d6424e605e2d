package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.progress.NetworkEstimator;
import org.balvane.auditlog.consensus.runtime.Context;
import org.junit.jupiter.api.Test;

/** A block commits every 10 ms, and takes 100 ms without load. */
class BlockWindowTest {
    private static final long BLOCK_BYTES = 100_000;
    private static final long BYTES_PER_MILLISECOND = BLOCK_BYTES / 10;
    private final NetworkEstimator estimator = new NetworkEstimator(() -> 7, 1);
    private long nowMillis = 10_000;
    private final BlockWindow window = new BlockWindow(() -> 7, () -> nowMillis, () -> 0, estimator);

    @Test
    void unqueuedWindowHoldsThreeTimesTheBlockTimeAndATick() {
        commitBlocks(100, BLOCK_BYTES);
        assertThat(window.getLimitBytes()).isEqualTo(DeliveryWindow.MIN_BYTES + 450 * BYTES_PER_MILLISECOND);
        assertThat(window.isSaturated()).isFalse();
    }

    @Test
    void queueShrinksTheWindowToTheTargetTime() {
        commitBlocks(100, BLOCK_BYTES);
        commitBlocks(450, BLOCK_BYTES);
        assertThat(window.getLimitBytes()).isEqualTo(DeliveryWindow.MIN_BYTES + 250 * BYTES_PER_MILLISECOND);
        assertThat(window.getQueueMillis()).isEqualTo(350);
        assertThat(window.isSaturated()).isTrue();
    }

    @Test
    void slowerBlocksWithoutLoadRaiseTheBaseTime() {
        commitBlocks(100, 1000);
        commitBlocks(400, 1000);
        assertThat(window.getQueueMillis()).isLessThan(4);
    }

    @Test
    void fasterBlockLowersTheBaseTimeAtOnce() {
        commitBlocks(400, BLOCK_BYTES);
        commitBlocks(100, BLOCK_BYTES);
        assertThat(window.getPeriodMillis()).isEqualTo(450);
    }

    @Test
    void pacingRateSpreadsTheWindowOverTheBaseTime() {
        commitBlocks(99, 0);
        assertThat(window.getPacingRate()).isEqualTo(1 + DeliveryWindow.MIN_BYTES / 100);
    }

    @Test
    void narrowLinkStartsWithOneTickOfItsRate() {
        estimator.setOwnPacingRate(1000);
        assertThat(window.getLimitBytes()).isEqualTo(1000 * Context.TICK_MILLIS);
    }

    @Test
    void transmissionTimeLengthensThePeriodAndIsNoExcess() {
        estimator.setOwnPacingRate(BYTES_PER_MILLISECOND);
        commitBlocks(100, BLOCK_BYTES);
        commitBlocks(120, BLOCK_BYTES);
        assertThat(window.getPeriodMillis()).isEqualTo(490);
        assertThat(window.getExcessMillis()).isEqualTo(-20);
    }

    @Test
    void fetchedBlockIsNotTimed() {
        commitBlocks(100, BLOCK_BYTES);
        window.recordCommit(0, Context.NEVER, BLOCK_BYTES);
        assertThat(window.getBlockMillis()).isEqualTo(100);
    }

    private void commitBlocks(long blockMillis, long byteCount) {
        for (int count = 0; count < 200; count++) {
            nowMillis += 10;
            window.recordCommit(byteCount, nowMillis - blockMillis, byteCount);
        }
    }
}
