package org.balvane.auditlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackfillReserveTest {
    /** Sizes are in MiB, and a segment has 128. */
    @ParameterizedTest
    @CsvSource({"100000, 0, 0", "100000, 2, 384", "100000, 1000, 25128", "10000000, 100000, 65664"})
    void theReserveGrowsWithTheBackfillUpToAQuarterOfTheDisk(long diskSize, long fetchedCount, long expectedSize) {
        assertThat(HistoryMaintenance.computeRequiredSpace(diskSize << 20, 128 << 20, fetchedCount))
                .isEqualTo(expectedSize << 20);
    }
}
