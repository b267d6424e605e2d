package org.balvane.auditlog.client;

/**
 * The shortest time between a producer's bundles. Each bundle costs its home node and the leader a message and a
 * signature check, so a busy producer sends no more than eight per block. See journal/processor-time.md.
 */
final class BundleInterval {
    static final long MIN_NANOS = 4_000_000;
    static final long MAX_NANOS = 16_000_000;

    private static final int BUNDLES_PER_BLOCK = 8;

    /** With fewer entries in a block, the time between receipts follows the producer and not the shard. */
    private static final int BUSY_ENTRY_COUNT = 16;

    private long lastHeight;
    private long lastReceiptNanos;
    private volatile long nanos = MIN_NANOS;

    /** Any thread may call this. */
    long getNanos() {
        return nanos;
    }

    /** Takes the receipts of {@code entryCount} entries under the checkpoint at {@code height}. */
    void recordReceipts(long height, int entryCount, long nowNanos) {
        if (height <= lastHeight) {
            return;
        }
        long blockCount = height - lastHeight;
        nanos = lastHeight == 0 || entryCount / blockCount < BUSY_ENTRY_COUNT
                ? MIN_NANOS
                : Math.clamp((nowNanos - lastReceiptNanos) / blockCount / BUNDLES_PER_BLOCK, MIN_NANOS, MAX_NANOS);
        lastHeight = height;
        lastReceiptNanos = nowNanos;
    }
}
