package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.merkle.MerkleFrontier;

/** The old part of the log that is erasure-coded over the members. Its segments may be absent. Thread-safe. */
public interface CodedHistory {
    CodedHistory NONE = new CodedHistory() {
        @Override
        public long getCertifiedHeight() {
            return 0;
        }

        @Override
        public long getHeldHeight() {
            return 0;
        }

        @Override
        public long getExpiredHeight() {
            return 0;
        }

        @Override
        public long getExpiredSize() {
            return 0;
        }

        @Override
        public List<SegmentRange> listDamagedRanges() {
            return List.of();
        }

        @Override
        public <T> T query(long height, HistorySection.Query<T> query) {
            throw new IllegalArgumentException("height is " + height + "; no height is coded");
        }
    };

    /** What the coded history has of a height. */
    enum State {
        /** A quorum has expired it. */
        EXPIRED,
        /** It lies before the first certified range or after the last, so only full copies have it. */
        UNCODED,
        /** A disaster recovery could not rebuild its range. */
        LOST,
        /** Its range is certified, and this node has no fragment of it yet. */
        CERTIFIED,
        HELD
    }

    /** Consecutive heights of one state. */
    record Interval(long firstHeight, long lastHeight, State state) {}

    /** The ledger before the first block of a range. */
    record LedgerStart(BlockHeader parent, MerkleFrontier frontier, Bytes contents) {}

    /** Divides the heights from {@code firstHeight} to {@code lastHeight}, inclusive, by their states. Does not block. */
    default List<Interval> listIntervals(long firstHeight, long lastHeight) {
        // The upper bounds are read first, so that the lower bounds are at least as new.
        long heldHeight = getHeldHeight();
        long certifiedHeight = getCertifiedHeight();
        long startHeight = getFirstHeight() - 1;
        long expiredHeight = getExpiredHeight();
        List<LogSpan> lostSpans = listLostSpans();
        NavigableSet<Long> ends =
                new TreeSet<>(List.of(expiredHeight, startHeight, heldHeight, certifiedHeight, lastHeight));
        lostSpans.forEach(span -> ends.addAll(List.of(span.firstHeight() - 1, span.lastHeight())));
        List<Interval> intervals = new ArrayList<>();
        for (long end : ends.headSet(lastHeight, true).stream()
                .filter(height -> height >= firstHeight)
                .toList()) {
            State state;
            if (end <= expiredHeight) {
                state = State.EXPIRED;
            } else if (end <= startHeight || end > certifiedHeight) {
                state = State.UNCODED;
            } else if (lostSpans.stream().anyMatch(span -> span.containsHeight(end))) {
                state = State.LOST;
            } else {
                state = end <= heldHeight ? State.HELD : State.CERTIFIED;
            }
            intervals.add(new Interval(
                    intervals.isEmpty() ? firstHeight : intervals.getLast().lastHeight() + 1, end, state));
        }
        return intervals;
    }

    /** Returns whether each of the heights has one of {@code states}. Does not block. */
    default boolean hasOnlyStates(long firstHeight, long lastHeight, State... states) {
        return listIntervals(firstHeight, lastHeight).stream()
                .allMatch(interval -> List.of(states).contains(interval.state()));
    }

    /** Reads the start of the held range that {@link #query} selects. It waits for peers. */
    default LedgerStart readLedgerStart(long height) throws IOException {
        throw new IllegalArgumentException("height is " + height + "; no height is coded");
    }

    /** Returns a height below which no range is certified. It is above 1 after an expiry by the quorum or by many members. Does not block. */
    default long getFirstHeight() {
        return getExpiredHeight() + 1;
    }

    /** Lists the ranges that a disaster recovery could not rebuild, which are gaps unless a segment has them. Does not block. */
    default List<LogSpan> listLostSpans() {
        return List.of();
    }

    /** Returns the lowest height from {@code height} on that is neither before the first range nor lost. Does not block. */
    default long findCeilingHeight(long height) {
        return LogSpan.skipHeights(listLostSpans(), Math.max(height, getFirstHeight()));
    }

    /** Returns the height up to which custody certificates are known. Does not block. */
    long getCertifiedHeight();

    /** Returns the height up to which this node has its fragment of every range that has not expired, or 0 if it has none. Does not block. */
    long getHeldHeight();

    /** Returns the height up to which a quorum has expired the coded ranges. Does not block. */
    long getExpiredHeight();

    /** Returns the tree size at that height. */
    long getExpiredSize();

    /** Lists the held ranges whose fragments await repair, or lie in a store that fails. Does not block. */
    List<SegmentRange> listDamagedRanges();

    /** Runs {@code query} on the range that holds {@code height}, or on the first that has not expired. It may wait for peers, and throws {@link HistoryUnavailableException}. */
    <T> T query(long height, HistorySection.Query<T> query);
}
