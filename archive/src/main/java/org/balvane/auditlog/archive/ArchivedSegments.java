package org.balvane.auditlog.archive;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.DirectoryArchive;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.IndexFile;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.storage.LruCache;
import org.balvane.auditlog.storage.ReadableFile;
import org.balvane.auditlog.storage.SegmentAccess;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentIndex;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.SegmentStart;
import org.balvane.auditlog.storage.TemporaryDirectory;

/**
 * One shard of an archive as a {@link LogHistory}. Only checksums are checked: the caller verifies what it reads, as it would the
 * answer of a node. A missing or damaged index is derived from its segment into a temporary file. Thread-safe.
 */
public final class ArchivedSegments implements Closeable {
    private static final int CACHED_INDEX_COUNT = 256;

    private final Archive archive;
    private final ArchiveListing listing;
    private final Origin origin;
    private final NavigableMap<Long, SegmentRange> rangesByLastHeight = new TreeMap<>();
    /** Also holds the lost segments whose index remains: it still has the hashes that prove the entries before them. */
    private final NavigableMap<Long, SegmentRange> indexedRanges = new TreeMap<>();

    private final LruCache<Archive.StoredFile, SegmentIndex> indexes = new LruCache<>(CACHED_INDEX_COUNT);
    private final Map<SegmentRange, IndexLocation> derivedIndexes = new ConcurrentHashMap<>();
    private final TemporaryDirectory temporary = TemporaryDirectory.create();
    private final Access access = new Access();
    private final LogHistory history = new LogHistory(access);

    /** Reads a whole segment from a local file. */
    public interface SegmentUser<T, E extends Exception> {
        T apply(SegmentFile file) throws IOException, E;
    }

    private record IndexLocation(Archive holder, Archive.StoredFile file) {
        ReadableFile openFile() throws IOException {
            return holder.openFile(file);
        }
    }

    /** {@code listing} must have a segment. Of overlapping ones, the fewest that cover the same blocks are used. */
    public ArchivedSegments(Archive archive, ArchiveListing listing, Origin origin) throws IOException {
        this.archive = archive;
        this.listing = listing;
        this.origin = origin;
        for (SegmentRange range : listing.listSegments()) {
            if (rangesByLastHeight.ceilingKey(range.lastHeight()) == null) {
                Long predecessor = rangesByLastHeight.ceilingKey(range.firstHeight() - 1);
                if (predecessor != null) {
                    rangesByLastHeight.tailMap(predecessor, false).clear();
                }
                rangesByLastHeight.put(range.lastHeight(), range);
            }
        }
        indexedRanges.putAll(rangesByLastHeight);
        for (SegmentRange lost : listing.listLostSegments()) {
            Map.Entry<Long, SegmentRange> next = indexedRanges.ceilingEntry(lost.firstHeight());
            if (next != null
                    && next.getValue().firstHeight() > lost.lastHeight()
                    && listing.readIndexedEnd(origin, lost) != null) {
                indexedRanges.put(lost.lastHeight(), lost);
            }
        }
    }

    /** Its methods also throw {@link UncheckedIOException}. */
    public LogHistory getHistory() {
        return history;
    }

    public List<SegmentRange> listRanges() {
        return List.copyOf(rangesByLastHeight.values());
    }

    /** Returns the configurations that were active at the start of a segment, from its index. */
    public Successors readConfigurations(SegmentRange range) {
        return readStart(range).map(Snapshot::configurations).orElse(Successors.EMPTY);
    }

    /** Returns the unverified state before a segment, from its index, or empty for genesis. */
    public Optional<Snapshot> readStart(SegmentRange range) {
        return access.query(range.lastHeight(), (_, _) -> {
            try (ReadableFile input = locateIndex(range).openFile()) {
                return Optional.ofNullable(SegmentStart.read(input).snapshot());
            }
        });
    }

    /** Returns the last checkpoint of a segment, from its index. */
    public CertifiedHeader readEnd(SegmentRange range) {
        return access.query(range.lastHeight(), (_, index) -> index.end());
    }

    /** Returns, in order, the leaves of a segment whose routing key has the checksum of one of {@code keys}. */
    public long[] findKeyCandidates(SegmentRange range, List<Bytes> keys) {
        return access.query(
                range.lastHeight(),
                (_, index) -> keys.stream()
                        .flatMapToLong(index::findKeyCandidates)
                        .sorted()
                        .distinct()
                        .toArray());
    }

    /** Opens the index and reads the first byte of a segment, so that a derivation or a restore starts now. */
    public void prepareSegment(SegmentRange range) {
        access.query(range.lastHeight(), (segment, _) -> access.readFile(segment, 0, input -> input.read(0, 1)));
    }

    public <T, E extends Exception> T useSegment(SegmentRange range, SegmentUser<T, E> user) throws IOException, E {
        return archive.<T, E>useFile(
                Archive.getKey(origin.shard(), range), path -> user.apply(SegmentFile.ofSealed(path, range)));
    }

    @Override
    public void close() throws IOException {
        temporary.close();
    }

    private SegmentIndex openIndex(SegmentRange range) throws IOException {
        IndexLocation location = locateIndex(range);
        return indexes.get(
                location.file(),
                () -> IndexFile.open(Path.of(location.file().key()), location::openFile, origin, range));
    }

    private IndexLocation locateIndex(SegmentRange range) throws IOException {
        IndexLocation derived = derivedIndexes.get(range);
        if (derived != null) {
            return derived;
        }
        Archive.StoredFile stored = listing.findIndex(range);
        return stored != null ? new IndexLocation(archive, stored) : deriveIndex(range);
    }

    private IndexLocation deriveIndex(SegmentRange range) throws IOException {
        return useSegment(range, file -> {
            String key = UUID.randomUUID() + ".index";
            SegmentStart.read(file.path()).checkOrigin(file.path(), origin);
            Files.write(temporary.path().resolve(key), SegmentFiles.buildIndex(file.path(), range));
            Archive holder = new DirectoryArchive(temporary.path());
            IndexLocation location = new IndexLocation(holder, holder.describeFile(key));
            derivedIndexes.put(range, location);
            return location;
        });
    }

    private final class Access implements SegmentAccess {
        @Override
        public String getName() {
            return "the archive " + archive;
        }

        @Override
        public SegmentIndex getNewestIndex() {
            return queryCeiling(rangesByLastHeight.lastKey(), (_, index) -> index);
        }

        @Override
        public SegmentRange findCeiling(long height) {
            Map.Entry<Long, SegmentRange> entry = indexedRanges.ceilingEntry(height);
            if (entry == null) {
                throw createGapException("height " + height);
            }
            return entry.getValue();
        }

        @Override
        public <T> T queryCeiling(long height, Query<T> query) {
            SegmentRange range = findCeiling(height);
            SegmentAccess.Segment segment = new SegmentAccess.Segment(range, null);
            try {
                try {
                    return query.run(segment, openIndex(range));
                } catch (IndexFile.DamagedIndexException | FormatException e) {
                    if (e.getCause() instanceof ColdStorageException cold) {
                        throw cold;
                    }
                    requireSegment(range);
                    deriveIndex(range);
                    return query.run(segment, openIndex(range));
                }
            } catch (IndexFile.DamagedIndexException | FormatException e) {
                throw new HistoryUnavailableException(
                        HistoryUnavailableException.Reason.DAMAGED,
                        Archive.getKey(origin.shard(), range) + " in " + archive + " is damaged: " + e.getMessage());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public <T> T readFile(SegmentAccess.Segment segment, long lastOffset, FileQuery<T> query) throws IOException {
            try (ReadableFile input = archive.openFile(requireSegment(segment.range()))) {
                return query.run(input);
            }
        }

        private Archive.StoredFile requireSegment(SegmentRange range) {
            Archive.StoredFile file = listing.findSegment(range);
            if (file == null) {
                throw createGapException(range.toString());
            }
            return file;
        }
    }
}
