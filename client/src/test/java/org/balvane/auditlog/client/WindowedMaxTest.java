package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class WindowedMaxTest {
    @Test
    void sampleExpiresAfterTheNextPeriodWithSamples() {
        WindowedMax max = new WindowedMax(1000);
        max.recordSample(0, 500);
        max.recordSample(999, 100);
        max.recordSample(60_000, 120);
        max.recordSample(60_999, 110);
        assertThat(max.getMax()).isEqualTo(500);
        max.recordSample(61_000, 90);
        assertThat(max.getMax()).isEqualTo(120);
    }
}
