package org.balvane.auditlog.client;

import java.util.function.IntSupplier;

/**
 * Tells a node that works through a backlog from one that throttles a producer. In a saturated shard a fair share can be
 * small, and no other node would give more. The certified size of the log shows what that share is.
 */
final class ProgressMeter {
    /** This much is significant whatever the other members have saved. */
    private static final long SIGNIFICANT_BYTES = 512 << 10;

    private final IntSupplier memberCount;
    private long savedBytes;
    private long sampleBytes;
    private long sampleEntryCount;
    private long sampleStartTreeSize;

    ProgressMeter(IntSupplier memberCount) {
        this.memberCount = memberCount;
    }

    /** Takes an entry that a checkpoint of {@code treeSize} covers. Returns whether it completes significant progress. */
    boolean recordEntry(long byteCount, long treeSize) {
        savedBytes += byteCount;
        sampleBytes += byteCount;
        sampleEntryCount++;
        if (sampleBytes < SendWindow.MIN_LIMIT_BYTES) {
            return false;
        }
        boolean hasHalfOfEqualShare = 2L * memberCount.getAsInt() * sampleEntryCount >= treeSize - sampleStartTreeSize;
        boolean isSignificant = hasHalfOfEqualShare || savedBytes >= SIGNIFICANT_BYTES;
        savedBytes = isSignificant ? 0 : savedBytes;
        sampleBytes = 0;
        sampleEntryCount = 0;
        sampleStartTreeSize = treeSize;
        return isSignificant;
    }
}
