package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps damaged data in the directory {@code damaged}. It overwrites nothing, and needs almost no free space. */
record DamagedFiles(Disk disk, DataLayout layout) {
    private static final int CHUNK_BYTES = 1024 * 1024;

    void moveFile(Path file) throws IOException {
        disk.publish(file, createTarget(file));
    }

    /** Keeps the content of {@code file}, which the caller is about to replace by a rename. */
    void linkFile(Path file) throws IOException {
        disk.linkInto(layout.getDamagedDirectory(), file);
    }

    /**
     * Cuts {@code segment} to {@code keptLength} bytes. The rest moves, last chunk first, to the same offsets of a sparse
     * file that begins with the segment's START record.
     */
    void moveTail(Path segment, long keptLength) throws IOException {
        try (ReadableFile input = disk.openZeroFilling(segment);
                FileChannel source = disk.open(segment, StandardOpenOption.WRITE);
                FileChannel target =
                        disk.open(createTarget(segment), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            disk.syncDirectory(layout.getDamagedDirectory());
            copyRange(input, target, 0, DiskRecord.Frame.read(input, 0).getEndOffset());
            for (long end = input.getSize(); end > keptLength; end -= CHUNK_BYTES) {
                long start = Math.max(keptLength, end - CHUNK_BYTES);
                copyRange(input, target, start, end);
                disk.sync(target);
                disk.truncate(source, start);
                disk.sync(source);
            }
        }
    }

    private void copyRange(ReadableFile input, FileChannel target, long start, long end) throws IOException {
        disk.write(target, input.read(start, (int) (end - start)).asByteBuffer(), start);
    }

    private Path createTarget(Path file) throws IOException {
        return disk.prepareUnusedPath(layout.getDamagedDirectory(), file);
    }
}
