package org.balvane.auditlog.node.history;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.balvane.auditlog.storage.LogStore;
import org.balvane.auditlog.storage.Pacer;
import org.balvane.auditlog.storage.SegmentRange;

/** Reads the sealed segments in a cycle, so that damage is found while peers still hold good copies. */
final class Scrubber {
    private static final Duration PAUSE_BETWEEN_PASSES = Duration.ofSeconds(10);

    /** While the log grows faster than this, scrubbing leaves the disk to it and runs at a fraction of its rate. */
    private static final int BUSY_ENTRIES_PER_SECOND = 1000;

    private static final int BUSY_SLOWDOWN = 8;

    /** What a record costs at least, for its system calls. */
    private static final int RECORD_COST_BYTES = 4096;

    private final LogStore store;
    private final Pacer pacer;
    private long nextHeight;

    /** A pass ends at the height that the log had at its start: the log may grow faster than it is scrubbed. */
    private long passEndHeight;

    private long sampleNanos = System.nanoTime();
    private long sampleTreeSize;
    private boolean busy;

    Scrubber(LogStore store, long bytesPerSecond) {
        this.store = store;
        pacer = new Pacer(bytesPerSecond);
        sampleTreeSize = store.getHistory().getTreeSize();
        // A node that restarts more often than a pass takes still reaches every segment.
        passEndHeight = store.getHistory().getHeight();
        nextHeight = 1 + ThreadLocalRandom.current().nextLong(passEndHeight + 1);
    }

    void scrubNextSegment() throws IOException, InterruptedException {
        SegmentRange range = store.getMaintenance().findSealed(nextHeight);
        if (range == null || nextHeight > passEndHeight) {
            nextHeight = 1;
            // A segment that was deleted together with its index leaves nothing to scrub.
            store.getMaintenance().noteGap();
            if (range == null || passEndHeight == 0) {
                Thread.sleep(PAUSE_BETWEEN_PASSES);
            }
            passEndHeight = store.getHistory().getHeight();
        } else {
            nextHeight = range.lastHeight() + 1;
            store.getMaintenance().scrub(range, this::pace);
        }
    }

    private void pace(int byteCount) throws InterruptedException {
        long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - sampleNanos);
        if (elapsedSeconds > 0) {
            long treeSize = store.getHistory().getTreeSize();
            busy = treeSize - sampleTreeSize > BUSY_ENTRIES_PER_SECOND * elapsedSeconds;
            sampleTreeSize = treeSize;
            sampleNanos = System.nanoTime();
        }
        pacer.pace((long) Math.max(byteCount, RECORD_COST_BYTES) * (busy ? BUSY_SLOWDOWN : 1));
    }
}
