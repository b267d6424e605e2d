package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tries the kind of write that a data directory needs. */
public final class DirectWriteCheck {
    private DirectWriteCheck() {}

    /** Writes one page to a temporary file in {@code directory}. */
    public static void checkDirectory(Path directory) throws IOException {
        checkDirectory(directory, Files.getFileStore(directory).getBlockSize(), new Disk());
    }

    static void checkDirectory(Path directory, long blockBytes, Disk disk) throws IOException {
        Path file = Files.createTempFile(directory, "check", ".tmp");
        try (FileChannel channel = disk.openDirect(file)) {
            disk.write(channel, Disk.allocateAligned(Disk.PAGE_BYTES), 0);
        } catch (IOException | UnsupportedOperationException e) {
            checkBlockSize(directory, blockBytes);
            throw new IOException(directory + ": a write with O_DIRECT failed: " + e.getMessage(), e);
        } finally {
            Files.delete(file);
        }
    }

    /** The JDK refuses a direct write that is not a multiple of the file system's block size. */
    private static void checkBlockSize(Path directory, long blockBytes) throws IOException {
        if (blockBytes > Disk.PAGE_BYTES) {
            throw new FileSystemException(
                    directory.toString(),
                    null,
                    "the file system's block size is " + blockBytes + " bytes; direct writes need at most "
                            + Disk.PAGE_BYTES);
        }
    }
}
