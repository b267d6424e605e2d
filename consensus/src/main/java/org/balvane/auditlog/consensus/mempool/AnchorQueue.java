package org.balvane.auditlog.consensus.mempool;

import java.util.Comparator;
import org.balvane.auditlog.format.Anchor;
import org.balvane.auditlog.format.Checkpoint;

/**
 * The newest verified anchor of one other shard. Any member can offer any checkpoint, so neither the
 * order nor the rate of offers decides what a leader logs.
 */
final class AnchorQueue {
    /** Well below the timeout of {@link InclusionTimers}. */
    private static final long RELEASE_INTERVAL_MILLIS = 1000;

    private static final Comparator<Anchor> ORDER = Comparator.comparing(
            anchor -> anchor.certified().checkpoint(),
            Comparator.comparingInt(Checkpoint::epoch).thenComparingLong(Checkpoint::height));

    private Anchor newest;
    private Anchor released;
    private long nextReleaseMillis = Long.MIN_VALUE;

    AnchorQueue(Anchor first) {
        newest = first;
        released = first;
    }

    boolean isNewer(Anchor anchor) {
        return ORDER.compare(anchor, newest) > 0;
    }

    void add(Anchor anchor) {
        if (isNewer(anchor)) {
            newest = anchor;
        }
    }

    /** Returns the anchor for a block that is cut at {@code timeMillis}; the log may hold it already. */
    Anchor release(long timeMillis) {
        if (timeMillis >= nextReleaseMillis) {
            released = newest;
            nextReleaseMillis = timeMillis + RELEASE_INTERVAL_MILLIS;
        }
        return released;
    }
}
