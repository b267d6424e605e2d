package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.regex.Pattern;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.SegmentAccess.Segment;
import org.jspecify.annotations.Nullable;

/**
 * The segments of a data directory. Sealed ones are found by file name and opened on demand, so neither memory nor
 * start-up time depends on their number. They may overlap, but none contains another. Thread-safe.
 */
final class SegmentCatalog {
    private static final int CACHED_BUCKET_COUNT = 16;
    private static final int CACHED_INDEX_COUNT = 32;
    private static final Pattern BUCKET_NAME = Pattern.compile("[0-9]{7,14}");

    private final Disk disk;
    private final DataLayout layout;
    private final Origin origin;
    private final NavigableSet<Long> buckets = new ConcurrentSkipListSet<>();

    /** The indexes of the open segment and of one that is being sealed, by the height before their first block. */
    private final NavigableMap<Long, SegmentIndex> openIndexes = new ConcurrentSkipListMap<>();

    /** Held for writing only around renames, and for reading only by a query that overlapped with one. */
    private final StampedLock renameLock = new StampedLock();

    private final AtomicLong temporaryFileCount = new AtomicLong();
    private volatile Caches caches = new Caches();
    private final AtomicLong expiredHeight = new AtomicLong();
    private final AtomicLong expiredSize = new AtomicLong();

    /** Replaced as a whole on every change, so that a load that overlapped with the change is discarded. */
    private static final class Caches {
        final LruCache<Long, NavigableMap<Long, SegmentRange>> listings = new LruCache<>(CACHED_BUCKET_COUNT);
        final LruCache<SegmentRange, SegmentIndex> indexes = new LruCache<>(CACHED_INDEX_COUNT);
    }

    interface Change {
        void apply() throws IOException;
    }

    SegmentCatalog(Disk disk, DataLayout layout, Origin origin) throws IOException {
        this.disk = disk;
        this.layout = layout;
        this.origin = origin;
        reloadListing();
    }

    /** Notices the segments and expiry records that another process has added or removed. */
    void reloadListing() throws IOException {
        for (Path path : Disk.list(layout.getSegmentDirectory())) {
            String name = String.valueOf(path.getFileName());
            if (BUCKET_NAME.matcher(name).matches()) {
                buckets.add(Long.parseLong(name));
            }
        }
        reloadExpiredHeight();
        caches = new Caches();
    }

    /** Returns the height up to which sealed segments are ignored: they form a gap that is never filled. */
    long getExpiredHeight() {
        return expiredHeight.get();
    }

    /** Notices a {@link DataDirectory#expire} by another process, and returns {@link #getExpiredHeight}. */
    long reloadExpiredHeight() throws IOException {
        long height = layout.readExpiredHeight();
        if (height > expiredHeight.get()) {
            expiredSize.accumulateAndGet(layout.readExpiredSize(), Math::max);
        }
        return expiredHeight.accumulateAndGet(height, Math::max);
    }

    long getExpiredSize() {
        return expiredSize.get();
    }

    Disk getDisk() {
        return disk;
    }

    DataLayout getLayout() {
        return layout;
    }

    Origin getOrigin() {
        return origin;
    }

    Path createTemporaryPath() {
        return layout.getTemporaryDirectory().resolve(Long.toString(temporaryFileCount.incrementAndGet()));
    }

    void putOpenIndex(SegmentIndex index) {
        openIndexes.put(index.getRange().firstHeight() - 1, index);
    }

    /** Returns the index that ends at the newest checkpoint, or null at genesis. */
    @Nullable
    SegmentIndex getNewestIndex() {
        Map.Entry<Long, SegmentIndex> newest = openIndexes.lastEntry();
        return newest == null ? null : newest.getValue();
    }

    /** Runs {@code query}, and runs it again if a file was renamed meanwhile. */
    <T> T query(LruCache.Loader<T> query) throws IOException {
        long stamp = renameLock.tryOptimisticRead();
        if (stamp != 0) {
            try {
                T result = query.load();
                if (renameLock.validate(stamp)) {
                    return result;
                }
            } catch (IOException | RuntimeException e) {
                if (renameLock.validate(stamp)) {
                    throw e;
                }
            }
        }
        stamp = renameLock.readLock();
        try {
            return query.load();
        } finally {
            renameLock.unlockRead(stamp);
        }
    }

    /** Returns the segment that holds {@code height}, or else the next one, which may be empty; null if none follows. */
    @Nullable
    Segment findCeiling(long height) throws IOException {
        Segment open = null;
        for (SegmentIndex index : openIndexes.descendingMap().values()) {
            if (index.end().header().height() >= height) {
                open = new Segment(index.getRange(), index);
            }
        }
        if (open != null && open.range().firstHeight() <= height) {
            return open;
        }
        SegmentRange sealed = findSealedCeiling(height);
        return sealed == null
                        || (open != null && sealed.firstHeight() > open.range().firstHeight())
                ? open
                : new Segment(sealed, null);
    }

    @Nullable
    SegmentRange findSealedCeiling(long minHeight) throws IOException {
        long height = Math.max(minHeight, getExpiredHeight() + 1);
        Caches current = caches;
        for (long bucket : buckets.tailSet(SegmentRange.getBucket(height), true)) {
            Map.Entry<Long, SegmentRange> entry =
                    current.listings.get(bucket, () -> listBucket(bucket)).ceilingEntry(height);
            if (entry != null) {
                return entry.getValue();
            }
        }
        return null;
    }

    /** Lists the files of all sealed segments that hold one of the heights, even those that another segment contains. */
    List<Path> listOverlappingFiles(long firstHeight, long lastHeight) throws IOException {
        List<Path> files = new ArrayList<>();
        // A segment's bucket is that of its last height, and no segment is longer than a bucket.
        for (long bucket : buckets.subSet(
                SegmentRange.getBucket(firstHeight), true, SegmentRange.getBucket(lastHeight) + 1, true)) {
            for (Path path : Disk.list(layout.getSegmentDirectory().resolve(SegmentRange.getBucketName(bucket)))) {
                SegmentRange range = SegmentRange.parse(path);
                if (range != null
                        && range.firstHeight() <= lastHeight
                        && firstHeight <= range.lastHeight()
                        && path.equals(layout.getSegment(range))) {
                    files.add(path);
                }
            }
        }
        return files;
    }

    @Nullable
    SegmentRange findLastSealed() throws IOException {
        for (long bucket : buckets.descendingSet()) {
            Map.Entry<Long, SegmentRange> last = listBucket(bucket).lastEntry();
            if (last != null) {
                return last.getValue();
            }
        }
        return null;
    }

    SegmentIndex getIndex(Segment segment) throws IOException {
        SegmentRange range = segment.range();
        return segment.openIndex() != null
                ? segment.openIndex()
                : caches.indexes.get(range, () -> IndexFile.open(layout.getIndex(range), origin, range));
    }

    Path getPath(Segment segment) {
        return segment.openIndex() != null
                ? layout.getOpenSegment(segment.range().firstHeight() - 1)
                : layout.getSegment(segment.range());
    }

    String readArchiveLocation(SegmentRange range) {
        return layout.readArchiveLocation(range);
    }

    boolean isPruned(SegmentRange range) {
        return Files.exists(layout.getPruneMarker(range)) && Files.notExists(layout.getSegment(range));
    }

    /**
     * Ends an open segment with its last checkpoint and makes it a sealed segment. The file is also retained if a snapshot
     * follows it, because its uncommitted blocks may be the last copies of blocks in the gap. It is only retained if it
     * repeats a sealed segment, which never changes.
     *
     * @param keptLength the records after the last committed block are cut, unless they lie before this offset. They
     *     may be cut only if the next segment starts at this checkpoint, from where a torn write of it is repeated
     */
    void seal(SegmentStart start, @Nullable SegmentIndex index, long keptLength) throws IOException {
        Path path = layout.getOpenSegment(start.getHeight());
        Change forget = () -> openIndexes.remove(start.getHeight());
        boolean isEmpty = index == null || index.end().header().height() == start.getHeight();
        boolean isRepeated = index != null && !isEmpty && repeatsSealed(index.getRange());
        if (keptLength > 0 || isRepeated) {
            disk.linkInto(layout.getRetainedDirectory(), path);
        }
        if (index == null || isEmpty || isRepeated) {
            change(forget);
            disk.delete(path);
            return;
        }
        long length = Math.max(keptLength, index.blocksEndOffset());
        try (FileAppender output = new FileAppender(disk, path, length)) {
            output.append(DiskRecord.of(DiskRecord.Type.CHECKPOINT, index.end()));
            output.finish();
        }
        add(path, start, index, forget);
    }

    private boolean repeatsSealed(SegmentRange range) throws IOException {
        SegmentRange sealed = findSealedCeiling(range.firstHeight());
        return sealed != null && (range.contains(sealed) || sealed.contains(range));
    }

    /** Adds the synced, complete segment file {@code source}, replacing the segments that it contains. */
    synchronized void add(Path source, SegmentStart start, SegmentIndex index, Change alongside) throws IOException {
        SegmentRange range = index.getRange();
        SegmentRange next = findSealedCeiling(range.lastHeight());
        if (next != null && next.contains(range) && !next.equals(range)) {
            change(alongside);
            disk.delete(source);
            return;
        }
        List<SegmentRange> replaced = new ArrayList<>();
        for (SegmentRange other = findSealedCeiling(range.firstHeight());
                other != null && other.lastHeight() <= range.lastHeight();
                other = findSealedCeiling(other.lastHeight() + 1)) {
            if (range.contains(other) && !other.equals(range)) {
                replaced.add(other);
            }
        }
        Path target = layout.getSegment(range);
        Path temporaryIndex = writeIndex(start, index);
        disk.createDirectories(Disk.getParent(target));
        if (Disk.exists(target)) {
            new DamagedFiles(disk, layout).linkFile(target);
        }
        change(() -> {
            buckets.add(SegmentRange.getBucket(range.lastHeight()));
            disk.rename(source, target);
            disk.rename(temporaryIndex, layout.getIndex(range));
            alongside.apply();
        });
        disk.syncDirectory(Disk.getParent(target));
        for (SegmentRange other : replaced) {
            delete(other);
        }
    }

    /** Deletes the files of a sealed segment, and its bucket if that is then empty. */
    synchronized void delete(SegmentRange range) throws IOException {
        Path bucket = Disk.getParent(layout.getSegment(range));
        change(() -> {
            disk.delete(layout.getSegment(range));
            disk.delete(layout.getIndex(range));
            disk.delete(layout.getPruneMarker(range));
            disk.delete(layout.getPrunedHeaders(range));
            if (Disk.list(bucket).isEmpty()) {
                buckets.remove(SegmentRange.getBucket(range.lastHeight()));
                disk.delete(bucket);
            }
        });
    }

    /** Derives the index of a sealed segment again; throws {@link FormatException} if the segment is damaged. */
    void rebuildIndex(SegmentRange range) throws IOException {
        Path path = layout.getSegment(range);
        try (ReadableFile input = ReadableFile.open(path)) {
            SegmentScan scan = new SegmentScan(input, Long.MAX_VALUE);
            scan.getStart().checkOrigin(path, origin);
            Path temporary = writeIndex(scan.getStart(), scan.buildSealedIndex(range));
            change(() -> disk.rename(temporary, layout.getIndex(range)));
        }
    }

    /** Moves a sealed segment to the directory of damaged files, which leaves a gap. */
    synchronized void discard(SegmentRange range) throws IOException {
        Path path = layout.getSegment(range);
        change(() -> {
            if (Disk.exists(path)) {
                new DamagedFiles(disk, layout).moveFile(path);
            }
            disk.delete(layout.getIndex(range));
            disk.delete(layout.getPrunedHeaders(range));
        });
    }

    private Path writeIndex(SegmentStart start, SegmentIndex index) throws IOException {
        Path temporary = createTemporaryPath();
        try (FileAppender output = new FileAppender(disk, temporary, 0)) {
            IndexFile.write(output, start, index);
            output.finish();
        } catch (IOException e) {
            disk.delete(temporary);
            throw e;
        }
        return temporary;
    }

    private void change(Change change) throws IOException {
        long stamp = renameLock.writeLock();
        try {
            change.apply();
        } finally {
            caches = new Caches();
            renameLock.unlockWrite(stamp);
        }
    }

    /** A crash while segments were replaced can leave one that another contains; it is ignored. */
    private NavigableMap<Long, SegmentRange> listBucket(long bucket) throws IOException {
        NavigableMap<Long, SegmentRange> ranges = new TreeMap<>();
        for (Path path : Disk.list(layout.getSegmentDirectory().resolve(SegmentRange.getBucketName(bucket)))) {
            SegmentRange range = SegmentRange.parse(path);
            if (range != null && (ranges.isEmpty() || range.lastHeight() > ranges.lastKey())) {
                if (!ranges.isEmpty() && range.contains(ranges.lastEntry().getValue())) {
                    ranges.pollLastEntry();
                }
                ranges.put(range.lastHeight(), range);
            }
        }
        return ranges;
    }
}
