package org.balvane.auditlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdleHeapShrinkerTest {
    private final IdleHeapShrinker shrinker = new IdleHeapShrinker();

    @Test
    void collectorOptionsChangeOnlyWhileTheProcessIsIdle() {
        List<String> loadedOptions = getCollectorOptions();

        for (int round = 0; round < 2; round++) {
            simulateBusySecond();
            simulateQuietSeconds(IdleHeapShrinker.IDLE_SECOND_COUNT - 1);
            assertThat(getCollectorOptions()).isEqualTo(loadedOptions);

            simulateQuietSeconds(1);
            assertThat(getCollectorOptions()).containsExactly(getOption("MinHeapFreeRatio"), "5000");

            simulateBusySecond();
            assertThat(getCollectorOptions()).isEqualTo(loadedOptions);
        }
    }

    private void simulateBusySecond() {
        assertThat(new byte[2 * IdleHeapShrinker.MAX_IDLE_BYTES_PER_SECOND]).isNotNull();
        shrinker.sampleAllocation();
    }

    private void simulateQuietSeconds(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            shrinker.sampleAllocation();
        }
    }

    private static List<String> getCollectorOptions() {
        return List.of(getOption("MaxHeapFreeRatio"), getOption("G1PeriodicGCInterval"));
    }

    private static String getOption(String name) {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(name)
                .getValue();
    }
}
