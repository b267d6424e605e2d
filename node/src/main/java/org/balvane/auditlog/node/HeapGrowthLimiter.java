package org.balvane.auditlog.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Starts a concurrent collection once a large heap has grown, after which G1 returns what is free. G1 raises the heap's
 * capacity when pauses are slow, although that cannot enlarge the fixed young generation, and touches all of it. It
 * collects the old generation only near that capacity (journal/event-loop-cost.md). Not thread-safe.
 */
final class HeapGrowthLimiter {
    /** Below this, G1 decides alone. A node needs about 170 MiB beside its heap, and may take 512. */
    private static final long MIN_HEAP_BYTES = 256 << 20;

    /** Exceeds the young generation, so that constant live data causes no collections. */
    static final long MAX_GROWTH_BYTES = 112 << 20;

    /** The least heap usage since the last request. */
    private long baselineBytes;

    /** The least capacity since the last request. */
    private long baselineCapacityBytes;

    /** Call this once a second. It does nothing in a JVM whose explicit collections would stop the node. */
    void sampleUsage() {
        Runtime runtime = Runtime.getRuntime();
        if (recordUsage(runtime.totalMemory() - runtime.freeMemory(), runtime.totalMemory())
                && Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .getVMOption("ExplicitGCInvokesConcurrent")
                        .getValue())) {
            // The call returns only after the concurrent cycle.
            Thread.ofPlatform().name("heap-collector").daemon().start(runtime::gc);
        }
    }

    /** Returns whether a collection is due. */
    boolean recordUsage(long usedBytes, long capacityBytes) {
        boolean isDue = usedBytes > Math.max(MIN_HEAP_BYTES, baselineBytes + MAX_GROWTH_BYTES)
                || capacityBytes > Math.max(MIN_HEAP_BYTES, baselineCapacityBytes);
        baselineCapacityBytes = isDue ? capacityBytes : Math.min(baselineCapacityBytes, capacityBytes);
        baselineBytes = isDue ? usedBytes : Math.min(baselineBytes, usedBytes);
        return isDue;
    }
}
