package org.balvane.auditlog.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;

/**
 * Makes G1 return the free heap to the system while the process allocates little. Under load the same settings would
 * make it shrink and grow the heap in turn (journal/jvm-options.md). Not thread-safe.
 */
final class IdleHeapShrinker {
    static final int IDLE_SECOND_COUNT = 10;

    /** An idle node of 45 members allocates about 1 MiB a second. */
    static final int MAX_IDLE_BYTES_PER_SECOND = 8 << 20;

    private static final String FREE_RATIO_OPTION = "MaxHeapFreeRatio";
    private static final String INTERVAL_OPTION = "G1PeriodicGCInterval";
    private static final String IDLE_INTERVAL_MILLIS = "5000";

    private final HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final Map<String, String> loadedOptions =
            Map.of(FREE_RATIO_OPTION, getOption(FREE_RATIO_OPTION), INTERVAL_OPTION, getOption(INTERVAL_OPTION));
    private final Map<String, String> idleOptions =
            Map.of(FREE_RATIO_OPTION, getOption("MinHeapFreeRatio"), INTERVAL_OPTION, IDLE_INTERVAL_MILLIS);
    private long allocatedBytes;
    private long quietSecondCount;

    /** Call this once a second. */
    void sampleAllocation() {
        long previousBytes = allocatedBytes;
        allocatedBytes = threads.getTotalThreadAllocatedBytes();
        if (allocatedBytes - previousBytes > MAX_IDLE_BYTES_PER_SECOND) {
            if (quietSecondCount >= IDLE_SECOND_COUNT) {
                loadedOptions.forEach(vm::setVMOption);
            }
            quietSecondCount = 0;
        } else if (++quietSecondCount == IDLE_SECOND_COUNT) {
            idleOptions.forEach(vm::setVMOption);
        }
    }

    private String getOption(String name) {
        return vm.getVMOption(name).getValue();
    }
}
