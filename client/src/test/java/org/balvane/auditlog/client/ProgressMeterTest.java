package org.balvane.auditlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressMeterTest {
    @Test
    void equalShareIsSignificantAfter16KiB() {
        assertThat(countEntriesUntilSignificant(45)).isEqualTo(16);
    }

    @Test
    void smallShareIsSignificantAfter512KiB() {
        assertThat(countEntriesUntilSignificant(200)).isEqualTo(512);
    }

    private static int countEntriesUntilSignificant(long logEntriesPerOwnEntry) {
        ProgressMeter meter = new ProgressMeter(() -> 45);
        int entryCount = 1;
        while (!meter.recordEntry(1024, entryCount * logEntriesPerOwnEntry)) {
            entryCount++;
        }
        return entryCount;
    }
}
