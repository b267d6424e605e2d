package org.balvane.auditlog.testkit.trace;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Linux's counters of processor time for one thread, its process and its machine. */
final class ResourceCounters {
    /** The meaning of each counter's growth per second. */
    static final List<String> LABELS = List.of(
            "event loop computing",
            "event loop waiting for a core",
            "process, cores",
            "machine idle, cores",
            "machine lost to other tenants, cores");

    private static final long NANOS_PER_TICK = 10_000_000;
    private static final int IDLE_FIELD_INDEX = 4;
    private static final int STEAL_FIELD_INDEX = 8;

    private final Path schedulerFile;

    /** Measures the calling thread. */
    ResourceCounters() throws IOException {
        schedulerFile = Path.of("/proc/thread-self/schedstat").toRealPath();
    }

    /** Returns nanoseconds, in the order of {@link #LABELS}. */
    List<Long> read() throws IOException {
        String[] thread = Files.readString(schedulerFile).split(" ", -1);
        String[] machine = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
        return List.of(
                Long.parseLong(thread[0]),
                Long.parseLong(thread[1]),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos(),
                Long.parseLong(machine[IDLE_FIELD_INDEX]) * NANOS_PER_TICK,
                Long.parseLong(machine[STEAL_FIELD_INDEX]) * NANOS_PER_TICK);
    }
}
