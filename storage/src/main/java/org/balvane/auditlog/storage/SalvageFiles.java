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
import org.jspecify.annotations.Nullable;

/** Finds the retained and damaged files by the heights of their intact blocks. Thread-safe. */
final class SalvageFiles {
    private record Heights(FileTime modifiedTime, long first, long last) {}

    interface CoverageCheck {
        boolean isCovered(long firstHeight, long lastHeight) throws IOException, InterruptedException;
    }

    private final Disk disk;
    private final DataLayout layout;
    private final Map<Path, Heights> heightsByFile = new ConcurrentHashMap<>();

    SalvageFiles(Disk disk, DataLayout layout) {
        this.disk = disk;
        this.layout = layout;
    }

    /** Scans {@code segments} and the files that may hold one of the heights. A file that cannot be read is left out. */
    List<SalvageScan> scanFiles(List<Path> segments, long firstHeight, long lastHeight) throws IOException {
        List<Path> files = new ArrayList<>(Disk.list(layout.getRetainedDirectory()));
        files.addAll(Disk.list(layout.getDamagedDirectory()));
        files.addAll(segments);
        heightsByFile.keySet().retainAll(Set.copyOf(files));
        List<SalvageScan> scans = new ArrayList<>();
        for (Path file : files) {
            try {
                Heights heights = findHeights(file);
                if (heights == null || (heights.first() <= lastHeight && firstHeight <= heights.last())) {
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
            }
        }
    }

    /** Returns null if a part of {@code file} is unreadable, and an empty range if it has no block. */
    private @Nullable Heights findHeights(Path file) throws IOException {
        FileTime modifiedTime = Files.getLastModifiedTime(file);
        Heights heights = heightsByFile.get(file);
        if (heights == null || !heights.modifiedTime().equals(modifiedTime)) {
            SalvageScan scan = new SalvageScan(disk, file);
            if (scan.hasUnreadablePages()) {
                return null;
            }
            LongSummaryStatistics range = scan.getBlocks().stream()
                    .mapToLong(SalvageScan.BlockLocation::height)
                    .summaryStatistics();
            heights = new Heights(modifiedTime, range.getMin(), range.getMax());
            heightsByFile.put(file, heights);
        }
        return heights;
    }
}
