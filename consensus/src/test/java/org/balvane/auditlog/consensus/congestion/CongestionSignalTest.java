package org.balvane.auditlog.consensus.congestion;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.consensus.congestion.CongestionSignal.Verdict;
import org.junit.jupiter.api.Test;

class CongestionSignalTest {
    private final CongestionSignal signal = new CongestionSignal(25);

    @Test
    void fallingValueStaysCongestion() {
        for (double value = 1000; value > 25; value *= 0.8) {
            assertThat(signal.update(value)).isEqualTo(Verdict.CONGESTED);
        }
        assertThat(signal.update(25)).isEqualTo(Verdict.CLEAR);
    }

    @Test
    void deepQueueThatDrainsSlowlyStaysCongestion() {
        for (double value = 1000; value > 25; value -= 50) {
            assertThat(signal.update(value)).isEqualTo(Verdict.CONGESTED);
        }
    }

    @Test
    void constantValueRaisesTheThresholdUntilItIsGone() {
        for (int round = 0; round < 3; round++) {
            assertThat(signal.update(100)).isEqualTo(Verdict.CONGESTED);
        }
        assertThat(signal.update(100)).isEqualTo(Verdict.EXTERNAL);
        for (int round = 0; round < 50; round++) {
            assertThat(signal.update(100)).isEqualTo(Verdict.CLEAR);
        }
        signal.update(0);
        assertThat(signal.getThreshold()).isGreaterThan(100);
        for (int round = 0; round < 20; round++) {
            signal.update(0);
        }
        assertThat(signal.getThreshold()).isEqualTo(25);
    }

    @Test
    void longExternalDelayStaysBelowTheThreshold() {
        for (int round = 0; round < 4; round++) {
            signal.update(900);
        }
        for (int round = 0; round < 50; round++) {
            assertThat(signal.update(900)).isEqualTo(Verdict.CLEAR);
        }
    }

    @Test
    void interruptedCongestionIsNeverExternal() {
        for (int round = 0; round < 10; round++) {
            assertThat(signal.update(100)).isEqualTo(Verdict.CONGESTED);
            signal.update(0);
        }
    }
}
