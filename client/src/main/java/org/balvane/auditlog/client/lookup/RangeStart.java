package org.balvane.auditlog.client.lookup;

import java.io.IOException;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * The start of the entries that may have been saved at or after a given time.
 *
 * <p>Log time is only a lower bound: it stands still inside a scoring window, and during an outage. Members sign the
 * clocks that close window w + 1 after they see window w closed. So an entry of window w was saved between the log times
 * of windows w and w + 2.
 *
 * @param index every entry before it was saved before the given time
 * @param minLogTimeMillis no entry from {@code index} on has an earlier log time
 * @param epoch every block of an earlier epoch was saved before the given time
 * @param laterIndex every entry from it on has a log time of at least the given time
 */
public record RangeStart(long index, long minLogTimeMillis, int epoch, long laterIndex) {
    public static final RangeStart LOG_START = new RangeStart(0, 0, 0, Long.MAX_VALUE);

    private static final int UPPER_BOUND_WINDOW_COUNT = 2;

    /** The verified headers of one shard, from nodes or from an archive. */
    public interface HeaderSource {
        /** Returns the last header whose log time is less than {@code timeMillis}, or null if there is none. */
        @Nullable
        BlockHeader findLastBefore(long timeMillis) throws IOException, VerificationException, InterruptedException;
    }

    public static RangeStart find(HeaderSource headers, long sinceMillis)
            throws IOException, VerificationException, InterruptedException {
        RangeStart start = new RangeStart(0, sinceMillis, 0, 0);
        // Log time changes only with the window, so each step after the first goes back by at least one window.
        for (int step = 0; step <= UPPER_BOUND_WINDOW_COUNT; step++) {
            BlockHeader header = start.minLogTimeMillis == 0 ? null : headers.findLastBefore(start.minLogTimeMillis);
            if (header == null) {
                return new RangeStart(0, 0, 0, start.laterIndex);
            }
            start = new RangeStart(
                    header.treeSize(),
                    header.summary().timeMillis(),
                    header.epoch(),
                    step == 0 ? header.treeSize() : start.laterIndex);
        }
        return start;
    }
}
