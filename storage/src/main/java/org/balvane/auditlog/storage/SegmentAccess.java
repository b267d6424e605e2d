package org.balvane.auditlog.storage;

import java.io.IOException;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/** Finds the segments of a {@link LogHistory} and reads from them. A missing or damaged one is a {@link HistoryUnavailableException}. */
public interface SegmentAccess {
    /** A segment; {@code openIndex} is null if it is sealed. */
    record Segment(SegmentRange range, @Nullable SegmentIndex openIndex) {}

    interface Query<T> {
        T run(Segment segment, SegmentIndex index) throws IOException;
    }

    interface FileQuery<T> {
        T run(ReadableFile input) throws IOException;
    }

    /** Names the holder of the segments in a message. */
    String getName();

    @Nullable
    SegmentIndex getNewestIndex();

    /** Returns the range of the segment that holds the committed {@code height}, or else of the next segment. */
    SegmentRange findCeiling(long height);

    /** Runs {@code query} on the segment that {@link #findCeiling} yields. A damaged index is rebuilt. */
    <T> T queryCeiling(long height, Query<T> query);

    /** Opens the file of {@code segment} once it holds the record at {@code lastOffset}. */
    <T> T readFile(Segment segment, long lastOffset, FileQuery<T> query) throws IOException;

    /** Returns whether only the index of the segment of {@code range} is left. */
    default boolean isPruned(SegmentRange range) {
        return false;
    }

    /** Returns an access for one thread, whose long reads bypass the page cache where that is possible. */
    default SegmentAccess createUncachedView() {
        return this;
    }

    /** Runs {@code query} on the segment that holds {@code height}. */
    default <T> T query(long height, Query<T> query) {
        return queryCeiling(height, (segment, index) -> {
            if (height < segment.range().firstHeight()) {
                throw createGapException("height " + height);
            }
            return query.run(segment, index);
        });
    }

    default HistoryUnavailableException createGapException(String position) {
        return new HistoryUnavailableException(Reason.GAP, getName() + " does not hold " + position);
    }
}
