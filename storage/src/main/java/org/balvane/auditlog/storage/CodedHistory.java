package org.balvane.auditlog.storage;

import java.util.List;

/** The prefix of the log that is erasure-coded over the members. Its segments may be absent. Thread-safe. */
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
        public List<SegmentRange> listDamagedRanges() {
            return List.of();
        }

        @Override
        public <T> T query(long height, HistorySection.Query<T> query) {
            throw new IllegalArgumentException("height is " + height + "; no height is coded");
        }
    };

    /** Returns the height up to which custody certificates are known. Does not block. */
    long getCertifiedHeight();

    /** Returns the height up to which this node has its fragment of every range. Does not block. */
    long getHeldHeight();

    /** Lists the held ranges whose fragments await repair. Does not block. */
    List<SegmentRange> listDamagedRanges();

    /** Runs {@code query} on the range that holds {@code height}. It may wait for peers, and throws {@link HistoryUnavailableException}. */
    <T> T query(long height, HistorySection.Query<T> query);
}
