package org.balvane.auditlog.custody;

import java.io.IOException;
import java.util.List;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.LedgerSummary;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.history.RetentionPolicy;
import org.balvane.auditlog.ledger.LedgerState;
import org.balvane.auditlog.storage.LogHistory;
import org.jspecify.annotations.Nullable;

/** Finds the ranges whose retention has certainly ended. It is stricter than the ledger, which compares only log times and knows only the active policy. */
record ExpiryPlanner(LogHistory history, CustodyCatalog catalog) {
    /** An entry is saved before the log time of this many windows later. */
    private static final int UPPER_BOUND_WINDOW_COUNT = 2;

    /** Twice the number of blocks after which a node stores a checkpoint at the latest. */
    static final int MAX_CHECKPOINT_DISTANCE = 128;

    /**
     * Returns the last range to expire next, or null. The catalog has every coded range of {@code state}. A batch is a power of two, and
     * at most half of what is due, so that members whose log times differ propose the same.
     */
    @Nullable
    RangeDescriptor findLastExpirable(LedgerState state, BindingPolicies policies) throws IOException {
        RetentionPolicy policy = policies.findStrictest();
        Long retentionMillis = policy == null ? null : policy.retentionMillis();
        if (policy == null || retentionMillis == null || !policies.allowRangeExpiry()) {
            return null;
        }
        LedgerSummary now = state.getHeader().summary();
        long expiredCount = state.getRanges().expired().rangeCount();
        long cutoffMillis = policy.computeCutoffMillis(now.timeMillis());
        long maxCount = state.getRanges().coded().getCount() - 1 - expiredCount;
        if (maxCount < 1) {
            return null;
        }
        long count = 1;
        while (4 * count <= maxCount
                && catalog.read(expiredCount + 4 * count - 1).range().timeMillis() < cutoffMillis) {
            count *= 2;
        }
        // The count of windows follows elapsed time, so clocks that all jump ahead expire nothing.
        long cutoffWindow = now.window() - retentionMillis / LedgerState.WINDOW_MILLIS;
        for (long number : List.of(expiredCount + count - 1, expiredCount)) {
            RangeDescriptor range = catalog.read(number).range();
            if (isPast(range, cutoffMillis, cutoffWindow, state)) {
                return range;
            }
        }
        return null;
    }

    /** An audit starts at the first stored checkpoint after {@code range}, so the entries up to any member's must be past their retention too. */
    private boolean isPast(RangeDescriptor range, long cutoffMillis, long cutoffWindow, LedgerState state)
            throws IOException {
        long nextEndHeight = catalog.read(range.number() + 1).range().lastHeight();
        // A header that a disaster has lost is bounded by the next one that exists.
        long startHeight = LogSpan.skipHeights(
                state.getConfigurations()
                        .listLostSpans(state.getHeader().origin().shard()),
                Math.min(nextEndHeight, range.lastHeight() + LogHistory.TARGET_RANGE_BLOCK_COUNT)
                        + MAX_CHECKPOINT_DISTANCE);
        if (range.timeMillis() >= cutoffMillis
                || startHeight >= state.getHeader().height()) {
            return false;
        }
        LedgerSummary start = history.readParentHeader(startHeight + 1).summary();
        if (start.timeMillis() >= cutoffMillis) {
            return false;
        }
        BlockHeader lastBeforeCutoff = history.readParentHeader(history.findFirstHeightAt(cutoffMillis));
        return start.window() + UPPER_BOUND_WINDOW_COUNT
                <= Math.min(cutoffWindow, lastBeforeCutoff.summary().window());
    }
}
