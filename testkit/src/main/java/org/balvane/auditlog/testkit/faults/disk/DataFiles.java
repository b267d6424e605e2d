package org.balvane.auditlog.testkit.faults.disk;

import static org.balvane.auditlog.testkit.faults.system.Programs.runProgram;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.balvane.auditlog.launcher.ClusterGenerator;
import org.balvane.auditlog.storage.CopyMarker;
import org.balvane.auditlog.storage.SegmentFile;
import org.balvane.auditlog.storage.SegmentFiles;
import org.balvane.auditlog.storage.SegmentRange;

/** Faults in the files of one node's data directory, which may be a mount point. */
public record DataFiles(Path directory, Path backupDirectory) {
    private static final int TORN_WRITE_LENGTH = 3000;

    public void wipe() throws IOException {
        runProgram("find", directory, "-mindepth", "1", "-delete");
    }

    /** Replaces the backup. The node must be stopped or paused. */
    public void backUp() throws IOException {
        ClusterGenerator.deleteTree(backupDirectory);
        runProgram("cp", "-a", directory, backupDirectory);
    }

    /** Rolls the directory back as a block-level image does. */
    public void restoreBackup() throws IOException {
        wipe();
        runProgram("cp", "-aT", backupDirectory, directory);
        new CopyMarker(directory).confirmMove();
    }

    /** Makes a wipe or restore survive a power loss. */
    public void syncFileSystem() throws IOException {
        runProgram("sync", "--file-system", directory);
    }

    /** Flips one bit in the middle of the oldest sealed segment. */
    public void flipBit() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(findSegment(true).toFile(), "rw")) {
            file.seek(file.length() / 2);
            int original = file.read();
            file.seek(file.length() / 2);
            file.write(original ^ 1);
        }
    }

    /** Appends an incomplete, garbled write to the open segment, after the last byte that is not zero. */
    public void tearTail() throws IOException {
        Path segment = findSegment(false);
        byte[] content = Files.readAllBytes(segment);
        int end = content.length;
        while (end > 0 && content[end - 1] == 0) {
            end--;
        }
        byte[] garbage = new byte[TORN_WRITE_LENGTH];
        new Random(end).nextBytes(garbage);
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            // A complete record may itself end in a few zeros.
            file.seek(Math.min(content.length, end + 64));
            file.write(garbage);
        }
    }

    /** Returns whether the segments' names leave no gap from height 1. The node may be running. */
    public boolean isGapless() {
        try {
            long nextHeight = 1;
            for (SegmentFile file : SegmentFiles.list(directory)) {
                SegmentRange range = file.range();
                if (file.firstHeight() > nextHeight || range == null) {
                    return file.firstHeight() <= nextHeight && countOpenSegments() == 1;
                }
                nextHeight = Math.max(nextHeight, range.lastHeight() + 1);
            }
            return false;
        } catch (IOException e) {
            return false;
        }
    }

    private long countOpenSegments() throws IOException {
        return SegmentFiles.list(directory).stream()
                .filter(file -> file.range() == null)
                .count();
    }

    private Path findSegment(boolean isSealed) throws IOException {
        List<SegmentFile> files = SegmentFiles.list(directory);
        return (isSealed ? files : files.reversed())
                .stream()
                        .filter(file -> (file.range() != null) == isSealed)
                        .findFirst()
                        .orElseThrow(() ->
                                new IOException(directory + " has no " + (isSealed ? "sealed" : "open") + " segment"))
                        .path();
    }
}
