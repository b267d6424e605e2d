package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** Finds the retained and damaged files by the heights of their intact blocks. Thread-safe. */
final class SalvageFiles {
    /** {@code snapshot} is the height of the last SNAPSHOT record, or 0. */
    private record Heights(FileTime modifiedTime, long first, long snapshot, long last) {
        boolean overlaps(long firstHeight, long lastHeight) {
            return first <= lastHeight && firstHeight <= last;
        }
    }

    interface CoverageCheck {
        boolean isCovered(long firstHeight, long lastHeight) throws IOException, InterruptedException;
    }

    private final Disk disk;
    private final DataLayout layout;
    private final Map<Path, Heights> heightsByFile = new ConcurrentHashMap<>();

    /** The files that had an unreadable part when they were last scanned. */
    private final Set<Path> unreadableFiles = ConcurrentHashMap.newKeySet();

    SalvageFiles(Disk disk, DataLayout layout) {
        this.disk = disk;
        this.layout = layout;
    }

    private List<Path> listFiles() throws IOException {
        List<Path> files = new ArrayList<>(Disk.list(layout.getRetainedDirectory()));
        files.addAll(Disk.list(layout.getDamagedDirectory()));
        return files;
    }

    /** Returns whether a file may hold one of the heights. Does not scan a file with an unreadable part again. */
    boolean hasBlockBetween(long firstHeight, long lastHeight) throws IOException {
        List<Path> files = listFiles();
        unreadableFiles.retainAll(Set.copyOf(files));
        for (Path file : files) {
            Heights heights = unreadableFiles.contains(file) ? null : findHeights(file);
            if (heights == null || heights.overlaps(firstHeight, lastHeight)) {
                return true;
            }
        }
        return false;
    }

    /** Scans {@code segments} and the files that may hold one of the heights. A file that cannot be read is left out. */
    List<SalvageScan> scanFiles(List<Path> segments, long firstHeight, long lastHeight) throws IOException {
        List<Path> files = listFiles();
        files.addAll(segments);
        heightsByFile.keySet().retainAll(Set.copyOf(files));
        List<SalvageScan> scans = new ArrayList<>();
        for (Path file : files) {
            try {
                Heights heights = findHeights(file);
                if (heights == null || heights.overlaps(firstHeight, lastHeight)) {
                    scans.add(new SalvageScan(disk, file));
                }
            } catch (IOException _) {
                // Peers may hold the same blocks, and the next attempt reads the file again.
            }
        }
        return scans;
    }

    void deleteRetainedFiles(CoverageCheck log) throws IOException, InterruptedException {
        for (Path file : Disk.list(layout.getRetainedDirectory())) {
            Heights heights = findHeights(file);
            if (heights != null && log.isCovered(heights.first(), heights.last())) {
                disk.delete(file);
            } else if (heights != null
                    && heights.snapshot() >= heights.first()
                    && log.isCovered(heights.first(), heights.snapshot())) {
                rewriteFromLastSnapshot(file);
            }
        }
    }

    /** Pruning and expiry must leave no copy of their blocks in a retained file. */
    private void rewriteFromLastSnapshot(Path file) throws IOException {
        SalvageScan scan = new SalvageScan(disk, file);
        Snapshot snapshot = scan.findLastSnapshot();
        if (snapshot == null || scan.hasUnreadablePages()) {
            return;
        }
        Path temporary = layout.getTemporaryDirectory().resolve(file.getFileName());
        try (ReadableFile input = disk.openReadable(file);
                FileAppender output = new FileAppender(disk, temporary, 0)) {
            output.append(new SegmentStart(snapshot.header().origin(), snapshot).toRecord());
            for (SalvageScan.BlockLocation block : scan.getBlocks()) {
                if (block.height() > snapshot.header().height()) {
                    output.append(readRecord(input, block.frame()));
                    DiskRecord.Frame checkpoint = scan.findCheckpoint(block.hash());
                    if (checkpoint != null) {
                        output.append(readRecord(input, checkpoint));
                    }
                }
            }
            output.finish();
            disk.publish(temporary, file);
            heightsByFile.remove(file);
        } finally {
            disk.delete(temporary);
        }
    }

    private static DiskRecord readRecord(ReadableFile input, DiskRecord.Frame frame) throws IOException {
        return new DiskRecord(frame.type(), List.of(frame.readBody(input)));
    }

    /** Returns null if a part of {@code file} is unreadable, and an empty range if it has no block. */
    private @Nullable Heights findHeights(Path file) throws IOException {
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        Heights heights = heightsByFile.get(file);
        if (heights == null || !heights.modifiedTime().equals(modifiedTime)) {
            SalvageScan scan = new SalvageScan(disk, file);
            if (scan.hasUnreadablePages()) {
                unreadableFiles.add(file);
                return null;
            }
            unreadableFiles.remove(file);
            LongSummaryStatistics range = scan.getBlocks().stream()
                    .mapToLong(SalvageScan.BlockLocation::height)
                    .summaryStatistics();
            Snapshot snapshot = scan.findLastSnapshot();
            heights = new Heights(
                    modifiedTime,
                    range.getMin(),
                    snapshot == null ? 0 : snapshot.header().height(),
                    range.getMax());
            heightsByFile.put(file, heights);
        }
        return heights;
    }
}
