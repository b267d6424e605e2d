package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RecurringMaxTest {
    private final RecurringMax max = new RecurringMax(1000);
    private long nowMillis;

    /** Records each peak and one low sample in a period of their own, and then starts the next period. */
    private void recordPeriods(int... peaks) {
        for (int peak : peaks) {
            max.recordSample(nowMillis, peak);
            max.recordSample(nowMillis + 999, 100);
            nowMillis += 1000;
        }
        max.recordSample(nowMillis, 100);
    }

    @Test
    void outliersInTwoPeriodsAreIgnored() {
        recordPeriods(140, 900, 800);
        assertThat(max.getValue()).isEqualTo(140);
    }

    @Test
    void lastingJitterCountsUntilOnePeriodIsCalm() {
        recordPeriods(140, 900, 700, 800);
        assertThat(max.getValue()).isEqualTo(700);
        recordPeriods(150);
        assertThat(max.getValue()).isEqualTo(150);
    }
}
