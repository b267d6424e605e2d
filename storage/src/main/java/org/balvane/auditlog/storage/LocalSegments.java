package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/** The segments of a data directory. Turns every failure into a {@link HistoryUnavailableException}. */
final class LocalSegments implements SegmentAccess {
    private final SegmentCatalog catalog;
    private final LogWriter writer;
    private final HistoryMaintenance maintenance;
    private final FileOpener opener;

    private interface FileOpener {
        ReadableFile open(Path path) throws IOException;
    }

    /** Ends a query that would wait for the log writer, which may wait for a sealer that the query's lock blocks. */
    private static final class UnwrittenRecordException extends IOException {
        private static final long serialVersionUID = 1;
        private final transient LogPosition position;

        UnwrittenRecordException(LogPosition position) {
            this.position = position;
        }
    }

    LocalSegments(SegmentCatalog catalog, LogWriter writer, HistoryMaintenance maintenance) {
        this(catalog, writer, maintenance, ReadableFile::open);
    }

    private LocalSegments(SegmentCatalog catalog, LogWriter writer, HistoryMaintenance maintenance, FileOpener opener) {
        this.opener = opener;
        this.catalog = catalog;
        this.writer = writer;
        this.maintenance = maintenance;
    }

    @Override
    public String getName() {
        return "this node";
    }

    @Override
    public @Nullable SegmentIndex getNewestIndex() {
        return catalog.getNewestIndex();
    }

    @Override
    public SegmentRange findCeiling(long height) {
        try {
            return catalog.query(() -> findSegment(height)).range();
        } catch (IOException e) {
            throw HistoryUnavailableException.ofReadFailure("cannot list segments: " + e.getMessage(), e);
        }
    }

    @Override
    public <T> T queryCeiling(long height, Query<T> query) {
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
                        Reason.PRUNED,
                        range + " are pruned from this node; its archive is " + catalog.readArchiveLocation(range));
            }
            String description = "cannot read the segment of " + range + ": " + e;
            if (Disk.isOutage(e)) {
                maintenance.requestScrub(range);
            } else {
                maintenance.reportDamage(range, description);
            }
            throw HistoryUnavailableException.ofReadFailure(description, e);
        }
    }

    @Override
    public <T> T readFile(SegmentAccess.Segment segment, long lastOffset, FileQuery<T> query) throws IOException {
        LogPosition position = new LogPosition(segment.range().firstHeight() - 1, lastOffset);
        if (segment.openIndex() != null && !writer.getSyncedPosition().isAfter(position)) {
            throw new UnwrittenRecordException(position);
        }
        try (ReadableFile input = opener.open(catalog.getPath(segment))) {
            return query.run(input);
        }
    }

    @Override
    public boolean isPruned(SegmentRange range) {
        return catalog.isPruned(range);
    }

    @Override
    public SegmentAccess createUncachedView() {
        return new LocalSegments(catalog, writer, maintenance, new UncachedFiles()::open);
    }

    private <T> T runQuery(long height, Query<T> query) throws IOException {
        long expiredHeight = catalog.getExpiredHeight();
        try {
            return catalog.query(() -> {
                SegmentAccess.Segment segment = findSegment(height);
                return query.run(segment, catalog.getIndex(segment));
            });
        } catch (UnwrittenRecordException e) {
            writer.awaitWritten(e.position);
            return runQuery(height, query);
        } catch (IOException | IndexFile.DamagedIndexException e) {
            if (catalog.reloadExpiredHeight() > expiredHeight) {
                return runQuery(height, query);
            }
            throw e;
        }
    }

    private SegmentAccess.Segment findSegment(long height) throws IOException {
        SegmentIndex newest = catalog.getNewestIndex();
        SegmentAccess.Segment segment =
                newest == null || height < 1 || height > newest.end().header().height()
                        ? null
                        : catalog.findCeiling(height);
        if (segment == null) {
            throw new HistoryUnavailableException(Reason.NOT_COMMITTED, "height " + height + " is not committed");
        }
        return segment;
    }
}
