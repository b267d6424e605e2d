package org.balvane.auditlog.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Starts a concurrent collection once a large heap has grown. G1 starts one only near the heap's capacity, which it raises
 * when pauses are slow, so garbage in the old generation could fill {@code -Xmx}. Not thread-safe.
 */
final class HeapGrowthLimiter {
    /** Below this, G1 decides alone. A whole node takes at most 500 MiB at peak load. */
    static final long MIN_USED_BYTES = 384 << 20;

    /** Exceeds the young generation, so that constant live data causes no collections. */
    static final long MAX_GROWTH_BYTES = 160 << 20;

    /** The least heap usage since the last request. */
    private long baselineBytes;

    /** Call this once a second. It does nothing in a JVM whose explicit collections would stop the node. */
    void sampleUsage() {
        Runtime runtime = Runtime.getRuntime();
        if (recordUsage(runtime.totalMemory() - runtime.freeMemory())
                && Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("ExplicitGCInvokesConcurrent")
                        .getValue())) {
            // The call returns only after the concurrent cycle.
            Thread.ofPlatform().name("heap-collector").daemon().start(runtime::gc);
        }
    }

    /** Returns whether a collection is due. */
    boolean recordUsage(long usedBytes) {
        boolean isDue = usedBytes > Math.max(MIN_USED_BYTES, baselineBytes + MAX_GROWTH_BYTES);
        baselineBytes = isDue ? usedBytes : Math.min(baselineBytes, usedBytes);
        return isDue;
    }
}
