package org.balvane.auditlog.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PauseMeterTest {
    private final PauseMeter meter = new PauseMeter();

    @BeforeEach
    void checkpointOneThousandBytesPerMillisecond() {
        for (long nowMillis = 0; nowMillis <= 2000; nowMillis += 50) {
            meter.recordCheckpointed(50_000);
            assertThat(meter.takeMissedBytes(nowMillis)).isZero();
        }
    }

    @Test
    void pauseIsReportedOnce() {
        assertThat(meter.takeMissedBytes(2800)).isEqualTo(800_000);
        assertThat(meter.takeMissedBytes(2850)).isZero();
    }

    @Test
    void longPauseCountsAsOneSecond() {
        assertThat(meter.takeMissedBytes(60_000)).isEqualTo(1_000_000);
    }
}
