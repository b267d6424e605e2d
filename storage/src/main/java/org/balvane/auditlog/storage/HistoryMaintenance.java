package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/** Finds damaged and missing history and accepts replacements. Thread-safe; the methods block on the disk. */
public final class HistoryMaintenance {
    private static final int MAX_SUSPECT_COUNT = 4096;
    private static final int SCRUB_BUFFER_BYTES = 64 * 1024;

    private final SegmentCatalog catalog;
    private final StoreListener listener;
    private final Runnable requestSeal;

    /** The segments in which a read failed, by first height. An open segment's range ends too early. */
    private final NavigableMap<Long, SegmentRange> suspects = new ConcurrentSkipListMap<>();

    private final Object rebuildLock = new Object();
    private final AtomicBoolean gapsChanged = new AtomicBoolean(true);

    /** Missing blocks, from {@code firstHeight} to the block of {@code last}, which this node's own chain names. */
    public record Gap(long firstHeight, CertifiedHeader last) {}

    /** The ends of a damaged segment: the state before it, or null for genesis, and its last checkpoint. */
    public record Bounds(@Nullable Snapshot start, CertifiedHeader last) {}

    /** Delays a scrub after it has read {@code byteCount} bytes. */
    public interface Throttle {
        void acquire(int byteCount) throws InterruptedException;
    }

    HistoryMaintenance(SegmentCatalog catalog, StoreListener listener, Runnable requestSeal) {
        this.catalog = catalog;
        this.listener = listener;
        this.requestSeal = requestSeal;
    }

    /** Returns whether a gap may have appeared since the last call. */
    public boolean pollGapsChanged() {
        return gapsChanged.getAndSet(false);
    }

    /** Lists the gaps, oldest first. Pruned and expired segments are not gaps. Reads the name of every segment. */
    public List<Gap> findGaps() throws IOException {
        List<Gap> gaps = new ArrayList<>();
        for (long next = catalog.reloadExpiredHeight() + 1; ; ) {
            long height = next;
            SegmentCatalog.Segment segment = catalog.query(() -> Optional.ofNullable(catalog.findCeiling(height)))
                    .orElse(null);
            if (segment == null) {
                return gaps;
            }
            if (segment.range().firstHeight() > height) {
                try {
                    gaps.add(new Gap(
                            height, Objects.requireNonNull(openIndex(segment).start())));
                } catch (IOException | FormatException | IndexFile.DamagedIndexException e) {
                    reportDamage(segment.range(), e.toString());
                }
            }
            next = segment.range().lastHeight() + 1;
        }
    }

    /** Returns the sealed segment that holds {@code height}, or else the next one, or null. */
    public @Nullable SegmentRange findSealed(long height) throws IOException {
        return catalog.findSealedCeiling(height);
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

    /** Checks every checksum of a sealed segment and rebuilds its index if needed. Returns false if it needs repair. */
    public boolean scrub(SegmentRange range, Throttle throttle) throws IOException, InterruptedException {
        try {
            checkRecords(range, throttle);
            // A read can also fail because the index belongs to another copy of the segment.
            if (suspects.containsKey(range.firstHeight()) || !isIndexIntact(range)) {
                catalog.rebuildIndex(range);
                noteGap();
            }
        } catch (IOException | FormatException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException("interrupted while scrubbing " + range);
            }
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
        }
        suspects.remove(range.firstHeight());
        return true;
    }

    /** Returns the ends of a damaged segment from its index. If that is damaged too, makes the segment a gap instead. */
    public @Nullable Bounds prepareRepair(SegmentRange range) throws IOException {
        Path path = catalog.getLayout().getIndex(range);
        try {
            CertifiedHeader last =
                    IndexFile.open(path, catalog.getOrigin(), range).end();
            return new Bounds(SegmentStart.read(path).snapshot(), last);
        } catch (IndexFile.DamagedIndexException e) {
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

    /** Makes the next {@link #pollGapsChanged} return true. */
    public void noteGap() {
        gapsChanged.set(true);
    }

    void reportDamage(SegmentRange range, String description) {
        if (suspects.size() < MAX_SUSPECT_COUNT && suspects.putIfAbsent(range.firstHeight(), range) == null) {
            listener.onDamage(description);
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

    private SegmentIndex openIndex(SegmentCatalog.Segment segment) throws IOException {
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
        try (ReadableFile input = ReadableFile.open(path)) {
            SegmentStart.read(input).checkOrigin(path, catalog.getOrigin());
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
