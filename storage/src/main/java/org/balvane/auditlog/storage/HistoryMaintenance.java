package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.Json;
import org.balvane.auditlog.storage.CodedHistory.State;
import org.jspecify.annotations.Nullable;

/** Finds damaged and missing history and accepts replacements. Thread-safe; the methods block on the disk. */
public final class HistoryMaintenance {
    private static final int MAX_SUSPECT_COUNT = 4096;
    private static final int MAX_CHECKED_MARKER_COUNT = 4096;
    private static final int SCRUB_BUFFER_BYTES = 64 * 1024;

    /** A copy into the data directory has stopped if its file was last written longer ago. */
    private static final Duration COPY_IDLE_TIMEOUT = Duration.ofSeconds(30);

    /** Over an hour of a shard's peak rate. */
    private static final long MAX_RESERVE_BYTES = 64L << 30;

    private final SegmentCatalog catalog;
    private final long segmentBytes;
    private final StoreListener listener;
    private final Runnable requestSeal;

    /** The segments in which a read failed, by first height. An open segment's range ends too early. */
    private final NavigableMap<Long, SegmentRange> suspects = new ConcurrentSkipListMap<>();

    /** The first heights of the suspects that were being copied in when they failed, and have not been reported. */
    private final Set<Long> unreportedSuspects = ConcurrentHashMap.newKeySet();

    private final Object rebuildLock = new Object();
    private final AtomicBoolean gapsChanged = new AtomicBoolean(true);
    private final AtomicBoolean segmentsChanged = new AtomicBoolean(true);
    private final SalvageFiles salvageFiles;
    /** The height of the newest installed snapshot, or the start of the open segment at start-up. */
    private volatile long snapshotHeight;

    private volatile CodedHistory coded = CodedHistory.NONE;
    private volatile boolean keepsFullCopies;
    private volatile @Nullable SegmentRange requested;

    private volatile Survey survey = new Survey(0, List.of());

    /** The gaps up to {@code endHeight}, as {@link #findGaps} last saw them. */
    private record Survey(long endHeight, List<MissingRange> gaps) {}

    /** Heights that the log lacks. Unless {@code isAbsent}, they are in a damaged segment or have not been surveyed yet. */
    public record MissingRange(long firstHeight, long lastHeight, boolean isAbsent) {}

    /** Missing blocks, from {@code firstHeight} to the block of {@code last}, which this node's own chain names. */
    public record Gap(long firstHeight, CertifiedHeader last) {}

    /** The ends of a damaged segment: the state before it, or null for genesis, and its last checkpoint. */
    public record Bounds(@Nullable Snapshot start, CertifiedHeader last) {}

    /** Delays a scrub after it has read {@code byteCount} bytes. */
    public interface Throttle {
        void acquire(int byteCount) throws InterruptedException;
    }

    HistoryMaintenance(SegmentCatalog catalog, long segmentBytes, StoreListener listener, Runnable requestSeal) {
        this.segmentBytes = segmentBytes;
        this.catalog = catalog;
        this.listener = listener;
        this.requestSeal = requestSeal;
        salvageFiles = new SalvageFiles(catalog.getDisk(), catalog.getLayout());
        SegmentIndex newest = catalog.getNewestIndex();
        snapshotHeight = newest == null ? 0 : newest.getRange().firstHeight() - 1;
    }

    /** Lists the heights that are, or may be, in gaps, damaged segments and damaged fragments, oldest first. Does not block. */
    public List<MissingRange> listMissingRanges() {
        Survey current = survey;
        List<MissingRange> ranges = new ArrayList<>();
        current.gaps().forEach(gap -> ranges.addAll(listLackingParts(gap)));
        ranges.addAll(listLackingParts(new MissingRange(current.endHeight() + 1, snapshotHeight, false)));
        Stream.concat(suspects.values().stream(), coded.listDamagedRanges().stream())
                .forEach(range -> ranges.add(new MissingRange(range.firstHeight(), range.lastHeight(), false)));
        ranges.sort(Comparator.comparingLong(MissingRange::firstHeight));
        return ranges;
    }

    /** Returns the parts of {@code gap} for which the coded history is no substitute. */
    private List<MissingRange> listLackingParts(MissingRange gap) {
        List<MissingRange> parts = new ArrayList<>();
        for (CodedHistory.Interval interval : coded.listIntervals(gap.firstHeight(), gap.lastHeight())) {
            if (needsSegment(interval.state()) || interval.state() == State.CERTIFIED) {
                boolean isAdjacent = !parts.isEmpty() && parts.getLast().lastHeight() + 1 == interval.firstHeight();
                long firstHeight = isAdjacent ? parts.removeLast().firstHeight() : interval.firstHeight();
                parts.add(new MissingRange(firstHeight, interval.lastHeight(), gap.isAbsent()));
            }
        }
        return parts;
    }

    private boolean needsSegment(State state) {
        return state == State.UNCODED || (keepsFullCopies && state != State.EXPIRED);
    }

    /**
     * Returns a height up to which this node's member has pruned or expired every segment that the node has had. A backfill can add
     * segments below pruned ones, so each is checked. A long log takes several calls.
     *
     * @param knownHeight an earlier result, below which no gap has been filled since
     */
    public long findPrunedHeight(long knownHeight) throws IOException {
        long height = Math.max(knownHeight, catalog.reloadExpiredHeight());
        for (int count = 0; count < MAX_CHECKED_MARKER_COUNT; count++) {
            SegmentRange range = catalog.findSealedCeiling(height + 1);
            if (range == null || !Files.exists(catalog.getLayout().getPruneMarker(range))) {
                break;
            }
            height = range.lastHeight();
        }
        return height;
    }

    /** Returns the number of entries that have expired. Does not block. */
    public long getExpiredSize() {
        return Math.max(catalog.getExpiredSize(), keepsFullCopies ? 0 : coded.getExpiredSize());
    }

    /** Returns the height up to which this node's own member has expired the log. */
    public long readOwnExpiredHeight() throws IOException {
        return catalog.reloadExpiredHeight();
    }

    /** Returns the location of the archive that holds the pruned segment of {@code range}. */
    public String readArchiveLocation(SegmentRange range) {
        return catalog.readArchiveLocation(range);
    }

    /** Returns whether a retained or damaged file may hold a block of {@code range}. */
    public boolean hasPartialCopy(MissingRange range) throws IOException {
        return salvageFiles.hasBlockBetween(range.firstHeight(), range.lastHeight());
    }

    /**
     * Returns whether old history may take more of the disk, after {@code fetchedCount} segments. New blocks keep a quarter of it, or as
     * much as those segments took, so that a short log is still fetched on a disk that is full of other files.
     */
    public boolean hasSpaceForBackfill(long fetchedCount) throws IOException {
        FileStore disk = Files.getFileStore(catalog.getLayout().directory());
        return disk.getUsableSpace() > computeRequiredSpace(disk.getTotalSpace(), segmentBytes, fetchedCount);
    }

    static long computeRequiredSpace(long diskBytes, long segmentBytes, long fetchedCount) {
        long reserveBytes = Math.min(Math.min(diskBytes / 4, MAX_RESERVE_BYTES), fetchedCount * segmentBytes);
        return reserveBytes + Math.min(segmentBytes, reserveBytes);
    }

    /** Returns whether a gap may have appeared since the last call. */
    public boolean pollGapsChanged() {
        return gapsChanged.getAndSet(false);
    }

    /** Lists the gaps, oldest first. Pruned and expired segments are not gaps, nor are coded ones unless this node keeps full copies. Reads the name of every segment. */
    public synchronized List<Gap> findGaps() throws IOException {
        List<Gap> gaps = new ArrayList<>();
        List<MissingRange> ranges = new ArrayList<>();
        catalog.reloadListing();
        for (long next = catalog.getExpiredHeight() + 1; ; ) {
            long height = next;
            SegmentAccess.Segment segment = catalog.query(() -> Optional.ofNullable(catalog.findCeiling(height)))
                    .orElse(null);
            if (segment == null) {
                survey = new Survey(height - 1, ranges);
                return gaps;
            }
            long lastHeight = findLastFetchableHeight(height, segment.range().firstHeight() - 1);
            if (lastHeight >= height) {
                ranges.add(new MissingRange(height, lastHeight, true));
                try {
                    Gap gap = new Gap(
                            height, Objects.requireNonNull(openIndex(segment).start()));
                    if (coded.listIntervals(height, lastHeight).stream()
                            .anyMatch(interval -> needsSegment(interval.state()))) {
                        gaps.add(gap);
                    }
                } catch (IOException | FormatException | IndexFile.DamagedIndexException e) {
                    reportDamage(segment.range(), e.toString());
                }
            }
            next = segment.range().lastHeight() + 1;
        }
    }

    /** A segment starts at a checkpoint, so none can be rebuilt from the start of the coded history up to its first one. */
    private long findLastFetchableHeight(long gapFirstHeight, long gapEndHeight) {
        long firstHeight = coded.getFirstHeight();
        if (!keepsFullCopies
                || firstHeight == 1
                || gapFirstHeight > firstHeight
                || gapEndHeight < firstHeight
                || !coded.hasOnlyStates(firstHeight, gapEndHeight, State.HELD)) {
            return gapEndHeight;
        }
        try {
            return gapEndHeight <= readCodedCheckpoint(firstHeight).header().height() ? firstHeight - 1 : gapEndHeight;
        } catch (HistoryUnavailableException _) {
            // The gap counts as missing, and the failed attempt to fill it repeats the survey.
            return gapEndHeight;
        }
    }

    /** Returns the unverified checkpoint of the expiry record that ends at {@code height}, or null if there is none. */
    public @Nullable CertifiedHeader findExpiryCheckpoint(long height) throws IOException {
        for (Path record : catalog.getLayout().listExpiryRecords()) {
            SegmentRange range = SegmentRange.parse(record);
            if (range != null && range.lastHeight() == height) {
                return Decoder.decode(
                        Bytes.fromBase64(
                                Json.read(record, Expiry.Document.class).checkpoint()),
                        CertifiedHeader::readFrom);
            }
        }
        return null;
    }

    /** Returns the sealed segment that holds {@code height}, or else the next one, or null. */
    public @Nullable SegmentRange findSealed(long height) throws IOException {
        return catalog.findSealedCeiling(height);
    }

    /** Has the first pruned segment that ends at or after {@code minHeight} fetched again, since this node must code it. */
    public void requestPrunedSegment(long minHeight) throws IOException {
        SegmentRange range = catalog.findSealedCeiling(minHeight);
        while (range != null && !catalog.isPruned(range)) {
            range = catalog.findSealedCeiling(range.lastHeight() + 1);
        }
        requested = range;
    }

    /** Returns the segment of the last {@link #requestPrunedSegment} while it is still pruned, or null. */
    public @Nullable SegmentRange findRequested() {
        SegmentRange range = requested;
        return range != null && catalog.isPruned(range) ? range : null;
    }

    /** Returns the sealed segments in which a read or scrub failed. If the open segment is one, has it sealed. */
    public List<SegmentRange> findSuspects() throws IOException {
        List<SegmentRange> ranges = new ArrayList<>();
        for (SegmentRange suspect : List.copyOf(suspects.values())) {
            SegmentRange range = catalog.findSealedCeiling(suspect.lastHeight());
            SegmentIndex newest = catalog.getNewestIndex();
            if (range != null && range.firstHeight() == suspect.firstHeight()) {
                ranges.add(range);
            } else if (newest != null && newest.getRange().firstHeight() == suspect.firstHeight()) {
                requestSeal.run();
            } else {
                suspects.remove(suspect.firstHeight());
                if (range != null && range.contains(suspect)) {
                    // A segment that was copied in has replaced it, and the scrub of that one discards it.
                    addSuspect(range);
                    ranges.add(range);
                }
            }
        }
        return ranges;
    }

    /** Seals the open segment if {@link DataDirectory#sealEntries} asked for it. */
    public void pollSealRequest() throws IOException {
        if (Files.deleteIfExists(catalog.getLayout().getSealRequestFile())) {
            requestSeal.run();
        }
    }

    /**
     * Checks every checksum of a sealed segment and rebuilds its index if needed. Returns false if it needs repair. An
     * {@link IOException}, such as a failed write of the index, says nothing about the segment.
     */
    public boolean scrub(SegmentRange range, Throttle throttle) throws IOException, InterruptedException {
        try {
            checkRecords(range, throttle);
            // A read can also fail because the index belongs to another copy of the segment.
            if (suspects.containsKey(range.firstHeight()) || !isIndexIntact(range)) {
                rebuildIndex(range);
            }
        } catch (ClosedByInterruptException e) {
            throw new InterruptedException("interrupted while scrubbing " + range);
        } catch (NoSuchFileException | ZeroFillingFile.UnreadableFileException | FormatException e) {
            if (range.lastHeight() <= catalog.reloadExpiredHeight()
                    || !range.equals(catalog.findSealedCeiling(range.lastHeight()))) {
                return true;
            }
            if (!catalog.isPruned(range)) {
                reportDamage(range, catalog.getLayout().getSegment(range) + " is damaged: " + e);
                return false;
            }
            throttle.acquire(Math.toIntExact((range.endIndex() - range.firstIndex()) * Hash.LENGTH));
            if (!isIndexIntact(range) && range.lastHeight() > catalog.reloadExpiredHeight()) {
                listener.onDamage(
                        "the index of the pruned " + range + " is damaged; copy the segment back from the archive");
            }
            suspects.remove(range.firstHeight());
            return true;
        }
        suspects.remove(range.firstHeight());
        discardDamagedSegmentsIn(range, throttle);
        return true;
    }

    /** Returns the blocks from {@code firstHeight} to {@code last} that retained files, damaged ones and overlapping segments hold. */
    public LocalBlockSource findLocalBlocks(long firstHeight, CertifiedHeader last) throws IOException {
        long lastHeight = last.header().height();
        List<Path> segments = catalog.listOverlappingFiles(firstHeight, lastHeight);
        return new LocalBlockSource(salvageFiles.scanFiles(segments, firstHeight, lastHeight), last);
    }

    /** Deletes each retained file, or its part up to its last snapshot, if those heights are all expired, pruned, coded, or in a sealed segment that passes a scrub. */
    public void deleteRedundantFiles() throws IOException, InterruptedException {
        if (!segmentsChanged.getAndSet(false)) {
            return;
        }
        salvageFiles.deleteRetainedFiles((firstHeight, lastHeight) -> {
            List<SegmentRange> ranges = new ArrayList<>();
            for (CodedHistory.Interval interval :
                    coded.listIntervals(Math.max(firstHeight, catalog.getExpiredHeight() + 1), lastHeight)) {
                if (isFullCopyRedundant(interval.firstHeight(), interval.lastHeight())) {
                    continue;
                }
                for (long height = interval.firstHeight(); height <= interval.lastHeight(); ) {
                    SegmentRange range = catalog.findSealedCeiling(height);
                    if (range == null || range.firstHeight() > height || suspects.containsKey(range.firstHeight())) {
                        return false;
                    }
                    ranges.add(range);
                    height = range.lastHeight() + 1;
                }
            }
            for (SegmentRange range : ranges) {
                if (!scrub(range, _ -> {})) {
                    return false;
                }
            }
            return true;
        });
    }

    /** Returns the ends of a segment that {@link #scrub} found damaged, from its index. If that is damaged too, makes the segment a gap instead. */
    public @Nullable Bounds prepareRepair(SegmentRange range) throws IOException {
        if (isBeingCopied(range)) {
            throw new IOException("the segment is being copied back, and is incomplete");
        }
        Path path = catalog.getLayout().getIndex(range);
        try {
            CertifiedHeader last =
                    IndexFile.open(path, catalog.getOrigin(), range).end();
            return new Bounds(SegmentStart.read(path).snapshot(), last);
        } catch (IndexFile.DamagedIndexException e) {
            if (Disk.exists(catalog.getLayout().getPruneMarker(range))) {
                throw new IOException("the segment that was copied back is incomplete or damaged, and has no index", e);
            }
            // This throws if the index only failed to open, as it does without a free file descriptor.
            try (ReadableFile input = catalog.getDisk().openZeroFilling(path)) {
                input.read(0, 1);
            } catch (NoSuchFileException | FormatException _) {
                // The index is missing or empty.
            }
            catalog.discard(range);
            suspects.remove(range.firstHeight());
            noteGap();
            return null;
        }
    }

    /**
     * Starts a segment that replaces whatever the store holds between its ends. The caller has verified {@code bounds}.
     */
    public SegmentImport startImport(Bounds bounds) throws IOException, VerificationException {
        SegmentStart start = new SegmentStart(catalog.getOrigin(), bounds.start());
        return new SegmentImport(catalog, start, bounds.last(), () -> {
            suspects.remove(start.getHeight() + 1);
            noteGap();
        });
    }

    /** Makes the store read from {@code history} what its segments lack. Call it before the first read. */
    public void attachCodedHistory(CodedHistory history, boolean keepsFullCopies) {
        this.keepsFullCopies = keepsFullCopies;
        coded = history;
    }

    /**
     * Deletes the sealed segments that lie wholly in the ranges whose fragments this node holds.
     *
     * @param keptHeight the segments that hold a height up to this one stay
     * @param codedSize the entries in those ranges. The open segment is sealed if it has one of them, so that a later call deletes it
     */
    public void deleteCodedSegments(long keptHeight, long codedSize) throws IOException {
        long heldHeight = coded.getHeldHeight();
        for (SegmentRange range = catalog.findSealedCeiling(keptHeight + 1);
                range != null && range.lastHeight() <= heldHeight;
                range = catalog.findSealedCeiling(range.lastHeight() + 1)) {
            if (range.firstHeight() > keptHeight && isFullCopyRedundant(range.firstHeight(), range.lastHeight())) {
                catalog.delete(range);
                noteGap();
            }
        }
        SegmentIndex newest = catalog.getNewestIndex();
        if (newest != null && newest.startFrontier().size() < codedSize) {
            requestSeal.run();
        }
    }

    /** Returns whether each of the heights has expired, or lies in a range of which this node has an intact fragment. */
    private boolean isFullCopyRedundant(long firstHeight, long lastHeight) {
        return coded.hasOnlyStates(firstHeight, lastHeight, State.EXPIRED, State.HELD)
                && coded.listDamagedRanges().stream()
                        .noneMatch(range -> range.lastHeight() >= firstHeight && range.firstHeight() <= lastHeight);
    }

    /** Returns whether a segment is fetched for coded heights too. */
    public boolean keepsFullCopies() {
        return keepsFullCopies;
    }

    /** Returns the last height before the first coded range if {@code gap} lacks it and ends in the coded history, or else 0. */
    public long findUncodedEnd(Gap gap) {
        List<CodedHistory.Interval> intervals =
                coded.listIntervals(gap.firstHeight(), gap.last().header().height());
        return intervals.getFirst().state() == State.UNCODED
                        && intervals.getLast().state() != State.UNCODED
                ? intervals.getFirst().lastHeight()
                : 0;
    }

    /** Returns the start of {@code gap} up to the checkpoint after its first coded range, or null if this node holds no such range. */
    public @Nullable Gap findCodedPrefix(Gap gap) {
        long height = coded.findCeilingHeight(gap.firstHeight());
        if (height > Math.min(coded.getHeldHeight(), gap.last().header().height())) {
            return null;
        }
        CertifiedHeader end = coded.query(
                height, range -> range.readCheckpoint(range.getRange().lastHeight()));
        return end.header().height() < gap.last().header().height() ? new Gap(gap.firstHeight(), end) : gap;
    }

    /** Returns the first checkpoint at or above {@code height} that its held range stores. */
    public CertifiedHeader readCodedCheckpoint(long height) {
        return coded.query(height, range -> range.readCheckpoint(height));
    }

    public CodedHistory getCodedHistory() {
        return coded;
    }

    /** Makes the next {@link #pollGapsChanged} return true. */
    public void noteGap() {
        gapsChanged.set(true);
        segmentsChanged.set(true);
    }

    void noteSeal() {
        segmentsChanged.set(true);
    }

    void noteSnapshot(long height) {
        snapshotHeight = height;
        noteGap();
    }

    /** Makes a segment that could not be read count as missing until a scrub has judged it. Returns false if it needs none. */
    boolean requestScrub(SegmentRange range) {
        if (Thread.currentThread().isInterrupted() || suspects.size() >= MAX_SUSPECT_COUNT || isDeletedAsCoded(range)) {
            return false;
        }
        addSuspect(range);
        return true;
    }

    void reportDamage(SegmentRange range, String description) {
        if (requestScrub(range)
                && unreportedSuspects.contains(range.firstHeight())
                && !isBeingCopied(range)
                && unreportedSuspects.remove(range.firstHeight())) {
            listener.onDamage(description);
        }
    }

    /** The index outlasts its segment during {@link #deleteCodedSegments}, and after a kill there. */
    private boolean isDeletedAsCoded(SegmentRange range) {
        return !keepsFullCopies
                && coded.hasOnlyStates(
                        range.firstHeight(), range.lastHeight(), State.EXPIRED, State.CERTIFIED, State.HELD)
                && Files.notExists(catalog.getLayout().getSegment(range));
    }

    private void addSuspect(SegmentRange range) {
        if (suspects.putIfAbsent(range.firstHeight(), range) == null) {
            unreportedSuspects.add(range.firstHeight());
        }
    }

    /** The node neither reads nor repairs a segment that the intact {@code container} holds, but {@code verify log} reads it. */
    private void discardDamagedSegmentsIn(SegmentRange container, Throttle throttle)
            throws IOException, InterruptedException {
        for (Path file : catalog.listOverlappingFiles(container.firstHeight(), container.lastHeight())) {
            SegmentRange range = Objects.requireNonNull(SegmentRange.parse(file));
            if (container.contains(range) && !range.contains(container) && !isBeingCopied(range)) {
                try {
                    checkRecords(range, throttle);
                } catch (NoSuchFileException _) {
                    // It has been pruned since the listing.
                } catch (ZeroFillingFile.UnreadableFileException | FormatException e) {
                    catalog.discard(range);
                    listener.onDamage(file + " is damaged, and the segment of " + container + " has replaced it: " + e);
                }
            }
        }
    }

    /** The node's own segments have an index and no prune marker, so only another program writes a file that differs in that. */
    private boolean isBeingCopied(SegmentRange range) {
        DataLayout layout = catalog.getLayout();
        try {
            Instant writtenAt =
                    Files.getLastModifiedTime(layout.getSegment(range)).toInstant();
            return Duration.between(writtenAt, Instant.now()).abs().compareTo(COPY_IDLE_TIMEOUT) < 0
                    && (Files.exists(layout.getPruneMarker(range)) || Files.notExists(layout.getIndex(range)));
        } catch (IOException _) {
            return false;
        }
    }

    /** Rebuilds an index unless another thread just did, or the segment is known to be damaged. */
    void replaceDamagedIndex(SegmentRange range) throws IOException {
        synchronized (rebuildLock) {
            if (!suspects.containsKey(range.firstHeight()) && !isIndexIntact(range)) {
                catalog.rebuildIndex(range);
                listener.onDamage("the index of " + range + " was missing or damaged and has been rebuilt");
            }
        }
    }

    private void rebuildIndex(SegmentRange range) throws IOException {
        try {
            catalog.rebuildIndex(range);
            noteGap();
        } catch (IOException e) {
            // The segment's checksums are valid, so the next read may try again.
            suspects.remove(range.firstHeight());
            throw e;
        }
    }

    private SegmentIndex openIndex(SegmentAccess.Segment segment) throws IOException {
        try {
            return catalog.getIndex(segment);
        } catch (IndexFile.DamagedIndexException e) {
            replaceDamagedIndex(segment.range());
            return catalog.getIndex(segment);
        }
    }

    private boolean isIndexIntact(SegmentRange range) {
        return IndexFile.isIntact(catalog.getLayout().getIndex(range), catalog.getOrigin(), range);
    }

    private void checkRecords(SegmentRange range, Throttle throttle) throws IOException, InterruptedException {
        Path path = catalog.getLayout().getSegment(range);
        PageCache.dropPages(path);
        try (ReadableFile input = catalog.getDisk().openZeroFilling(path)) {
            Origin origin = SegmentStart.read(input).origin();
            if (!origin.equals(catalog.getOrigin())) {
                throw new FormatException("the segment belongs to " + origin + "; expected " + catalog.getOrigin());
            }
            byte[] buffer = new byte[SCRUB_BUFFER_BYTES];
            DiskRecord.Frame frame = DiskRecord.Frame.read(input, 0);
            while (frame.getEndOffset() < input.getSize()) {
                frame = DiskRecord.Frame.read(input, frame.getEndOffset());
                frame.scanBody(input, buffer);
                throttle.acquire(frame.bodyLength());
            }
            long height = frame.decodeBody(input, DiskRecord.Type.CHECKPOINT, CertifiedHeader::readFrom)
                    .header()
                    .height();
            if (height != range.lastHeight()) {
                throw new FormatException("the file ends at height " + height + "; expected " + range.lastHeight());
            }
        }
    }
}
