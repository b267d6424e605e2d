package org.balvane.auditlog.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.balvane.auditlog.transport.api.Response;
import org.junit.jupiter.api.Test;

final class WarmupMeterTest {
    @Test
    void onlyTimeUnderLoadCounts() {
        WarmupMeter meter = new WarmupMeter();
        long nowMillis = 0;
        for (; nowMillis < 3_600_000; nowMillis += 500) {
            meter.recordCheckpoint(nowMillis, 7);
        }
        assertThat(meter.getRemainingMillis()).isEqualTo(Response.NodeLoad.MAX_WARMUP_MILLIS);

        for (int treeSize = 8; treeSize <= 108; treeSize++, nowMillis += 100) {
            meter.recordCheckpoint(nowMillis, treeSize);
        }
        assertThat(meter.getRemainingMillis()).isEqualTo(Response.NodeLoad.MAX_WARMUP_MILLIS - 10_500);

        for (int treeSize = 200; treeSize < 400; treeSize++, nowMillis += 100) {
            meter.recordCheckpoint(nowMillis, treeSize);
        }
        assertThat(meter.getRemainingMillis()).isZero();
    }
}
