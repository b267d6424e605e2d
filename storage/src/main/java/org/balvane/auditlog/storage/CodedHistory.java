package org.balvane.auditlog.storage;

import java.util.List;
import org.balvane.auditlog.format.LogSpan;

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

    /** Returns a height below which no range is held. It is above 1 after an expiry by the quorum or by many members. Does not block. */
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

    /** Lists the held ranges whose fragments await repair. Does not block. */
    List<SegmentRange> listDamagedRanges();

    /** Runs {@code query} on the range that holds {@code height}, or on the first that has not expired. It may wait for peers, and throws {@link HistoryUnavailableException}. */
    <T> T query(long height, HistorySection.Query<T> query);
}
