package org.balvane.auditlog.consensus.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkMeterTest {
    private final WorkMeter meter = new WorkMeter();

    @Test
    void slowTaskExpiresAfterAnIdleTimeOfItsDuration() {
        meter.finishTask(meter.startTask(0), 3000);

        assertThat(meter.getDurationMillis(6000)).isEqualTo(3000);
        assertThat(meter.getDurationMillis(6001)).isZero();
    }

    @Test
    void shortTaskOutlastsTheIdleBlockInterval() {
        meter.finishTask(meter.startTask(0), 20);

        assertThat(meter.getDurationMillis(1000)).isEqualTo(20);
    }

    @Test
    void averageDoesNotExpireWhileATaskRuns() {
        meter.finishTask(meter.startTask(0), 3000);
        meter.startTask(5500);

        assertThat(meter.getDurationMillis(7000)).isEqualTo(3000);
        assertThat(meter.getDurationMillis(9500)).isEqualTo(4000);
    }
}
