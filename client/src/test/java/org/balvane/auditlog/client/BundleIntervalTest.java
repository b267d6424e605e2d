package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundleIntervalTest {
    @ParameterizedTest
    @CsvSource({
        "1, 100, 25, 4",
        "1, 100, 80, 10",
        "1, 100, 5000, 16",
        "4, 400, 100, 4",
        "1, 3, 200, 4",
        "0, 100, 200, 4",
    })
    void growsOnlyForABusyProducerOnASlowShard(
            int blockCount, int entryCount, long elapsedMillis, long expectedMillis) {
        BundleInterval interval = new BundleInterval();
        interval.recordReceipts(1, 100, 1_000_000_000);
        assertThat(interval.getNanos()).isEqualTo(BundleInterval.MIN_NANOS);

        interval.recordReceipts(1 + blockCount, entryCount, 1_000_000_000 + elapsedMillis * 1_000_000);

        assertThat(interval.getNanos()).isEqualTo(expectedMillis * 1_000_000);
    }
}
