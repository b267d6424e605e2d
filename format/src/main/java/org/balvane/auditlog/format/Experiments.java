package org.balvane.auditlog.format;

import java.util.ArrayDeque;
import java.util.List;

/** The switches of journal/processor-time.md, from the property "experiments". The SKIP switches are unsafe. */
public final class Experiments {
    public static final boolean HASH_STACK = isEnabled("hash-stack");
    public static final boolean SKIP_KEY_INDEX = isEnabled("skip-key-index");
    public static final boolean RADIX_SORT = isEnabled("radix-sort");
    public static final boolean BUFFER_POOL = isEnabled("buffer-pool");
    public static final boolean SKIP_PREPARE_CHECKS = isEnabled("skip-prepare-checks");
    public static final boolean SKIP_CHECKPOINT_CHECKS = isEnabled("skip-checkpoint-checks");
    public static final boolean SKIP_FOREIGN_CHECKPOINTS = isEnabled("skip-foreign-checkpoints");
    public static final boolean JDK_GCM = isEnabled("jdk-gcm");
    public static final boolean READ_DELAY = isEnabled("read-delay");
    public static final boolean BATCHED_OFFLOAD = isEnabled("batched-offload");
    public static final boolean SINGLE_OFFLOAD = isEnabled("single-offload");
    public static final boolean PHASES = isEnabled("phases");
    public static final ArrayDeque<byte[]> FREE_BUFFERS = new ArrayDeque<>();

    public static boolean isCheckpointSkipped;
    public static boolean isVoteVerified;
    public static byte[] lentBuffer;

    private Experiments() {}

    /** Changes every 2 s: 0 is the control, 1 merges sends, 2 delays reads, 3 thins heartbeats, 4 doubles the interval. */
    public static int getPhase() {
        return PHASES ? (int) (System.currentTimeMillis() / 2000 % 5) : 0;
    }

    public static byte[] acquireBuffer() {
        byte[] buffer = FREE_BUFFERS.pollLast();
        return buffer != null ? buffer : new byte[256 * 1024 + 4096];
    }

    public static Bytes copyIfLent(Bytes bytes) {
        return bytes.array() == lentBuffer ? bytes.copy() : bytes;
    }

    private static boolean isEnabled(String name) {
        return List.of(System.getProperty("experiments", "").split(",")).contains(name);
    }
}
