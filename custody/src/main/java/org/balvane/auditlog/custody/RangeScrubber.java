package org.balvane.auditlog.custody;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.Pacer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the range files and the catalog in a cycle, so that damage is repaired before the margin is used up. Not thread-safe. */
final class RangeScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(RangeScrubber.class);
    private static final Duration PAUSE_BETWEEN_PASSES = Duration.ofSeconds(10);

    /** What a file costs at least, for its system calls. */
    private static final int FILE_COST_BYTES = 32 << 10;

    private final RangeStore store;
    private final Pacer pacer;
    private long nextNumber;

    /** A pass ends with the ranges that existed at its start: they may be added faster than they are scrubbed. */
    private long passEndNumber;

    RangeScrubber(RangeStore store, long bytesPerSecond) {
        this.store = store;
        pacer = new Pacer(bytesPerSecond);
        // A node that restarts more often than a pass takes still reaches every range.
        passEndNumber = store.getCatalog().getSeries().getCount();
        nextNumber = ThreadLocalRandom.current().nextLong(passEndNumber + 1);
    }

    void scrubNextRange() throws IOException, InterruptedException {
        if (nextNumber >= passEndNumber) {
            Thread.sleep(PAUSE_BETWEEN_PASSES);
            nextNumber = store.getExpired().rangeCount();
            passEndNumber = store.getHeldCount();
            return;
        }
        pacer.pace(FILE_COST_BYTES);
        long number = Math.max(nextNumber, store.getExpired().rangeCount());
        nextNumber = number + 1;
        if (store.isHeld(number)) {
            try {
                store.scrub(store.getCatalog().read(number), pacer::pace);
            } catch (HistoryUnavailableException e) {
                LOG.warn("Cannot scrub range {}: {}", number, e.getMessage());
                Thread.sleep(PAUSE_BETWEEN_PASSES);
            }
        }
    }
}
