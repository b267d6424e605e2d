package org.balvane.auditlog.storage;

import java.io.IOException;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/** Finds segments and reads from them. Turns every failure into a {@link HistoryUnavailableException}. */
final class SegmentAccess {
    private final SegmentCatalog catalog;
    private final LogWriter writer;
    private final HistoryMaintenance maintenance;

    interface Query<T> {
        T run(SegmentCatalog.Segment segment, SegmentIndex index) throws IOException;
    }

    interface FileQuery<T> {
        T run(ReadableFile input) throws IOException;
    }

    SegmentAccess(SegmentCatalog catalog, LogWriter writer, HistoryMaintenance maintenance) {
        this.catalog = catalog;
        this.writer = writer;
        this.maintenance = maintenance;
    }

    @Nullable
    SegmentIndex getNewestIndex() {
        return catalog.getNewestIndex();
    }

    /** Returns the range of the segment that holds the committed {@code height}, or else of the next segment. */
    SegmentRange findCeiling(long height) {
        try {
            return catalog.query(() -> findSegment(height)).range();
        } catch (IOException e) {
            throw new HistoryUnavailableException(Reason.DAMAGED, "cannot list segments: " + e.getMessage());
        }
    }

    /** Runs {@code query} on the segment that {@link #findCeiling} yields. A damaged index is rebuilt. */
    <T> T queryCeiling(long height, Query<T> query) {
        try {
            try {
                return runQuery(height, query);
            } catch (IndexFile.DamagedIndexException e) {
                maintenance.replaceDamagedIndex(findCeiling(height));
                return runQuery(height, query);
            }
        } catch (IOException | FormatException | IndexFile.DamagedIndexException e) {
            SegmentRange range = findCeiling(height);
            if (catalog.isPruned(range)) {
                throw new HistoryUnavailableException(
                        Reason.PRUNED, range + " are pruned from this node; see its archive");
            }
            String description = "cannot read the segment of " + range + ": " + e;
            maintenance.reportDamage(range, description);
            throw new HistoryUnavailableException(Reason.DAMAGED, description);
        }
    }

    /** Runs {@code query} on the segment that holds {@code height}. */
    <T> T query(long height, Query<T> query) {
        return queryCeiling(height, (segment, index) -> {
            if (height < segment.range().firstHeight()) {
                throw new HistoryUnavailableException(Reason.GAP, "this node does not hold height " + height);
            }
            return query.run(segment, index);
        });
    }

    /** Opens the file of {@code segment} once it holds the record at {@code lastOffset}. */
    <T> T readFile(SegmentCatalog.Segment segment, long lastOffset, FileQuery<T> query) throws IOException {
        if (segment.openIndex() != null) {
            writer.awaitWritten(new LogPosition(segment.range().firstHeight() - 1, lastOffset));
        }
        try (ReadableFile input = ReadableFile.open(catalog.getPath(segment))) {
            return query.run(input);
        }
    }

    private <T> T runQuery(long height, Query<T> query) throws IOException {
        return catalog.query(() -> {
            SegmentCatalog.Segment segment = findSegment(height);
            return query.run(segment, catalog.getIndex(segment));
        });
    }

    private SegmentCatalog.Segment findSegment(long height) throws IOException {
        SegmentIndex newest = catalog.getNewestIndex();
        SegmentCatalog.Segment segment =
                newest == null || height < 1 || height > newest.end().header().height()
                        ? null
                        : catalog.findCeiling(height);
        if (segment == null) {
            throw new HistoryUnavailableException(Reason.NOT_COMMITTED, "height " + height + " is not committed");
        }
        return segment;
    }
}
