package org.balvane.auditlog.cli.client;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/**
 * The locks of one {@link PipeState}. Its holder locks the first byte, and also the second until its input has repeated every
 * submitted record. Locks are tested and taken under a lock of the directory, so that no process takes a test for a holder.
 */
record PipeStateLock(FileChannel channel, FileLock unconfirmedLock) implements Closeable {
    private static final int HOLDER_OFFSET = 0;
    private static final int UNCONFIRMED_OFFSET = 1;

    /** Returns null if another process holds {@code file}. */
    static @Nullable PipeStateLock tryAcquire(Path file) throws IOException {
        try (FileChannel _ = lockDirectory(file)) {
            FileChannel channel = openShared(file);
            if (channel.tryLock(HOLDER_OFFSET, 1, false) == null) {
                channel.close();
                return null;
            }
            return new PipeStateLock(channel, channel.lock(UNCONFIRMED_OFFSET, 1, false));
        }
    }

    /** Returns whether the append that {@code file} belongs to is running, as opposed to another one that may turn out to differ. */
    static boolean hasConfirmedHolder(Path file) throws IOException {
        try (FileChannel _ = lockDirectory(file);
                FileChannel channel = openShared(file)) {
            return channel.tryLock(HOLDER_OFFSET, 1, false) == null
                    && channel.tryLock(UNCONFIRMED_OFFSET, 1, false) != null;
        }
    }

    void confirm() throws IOException {
        unconfirmedLock.release();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static FileChannel lockDirectory(Path file) throws IOException {
        FileChannel channel = openShared(file.resolveSibling("directory.lock"));
        channel.lock();
        return channel;
    }

    /** A file that root creates stays usable for the owner of its directory. */
    private static FileChannel openShared(Path file) throws IOException {
        try {
            AtomicFiles.copyOwner(file.resolveSibling("."), Files.createFile(file));
        } catch (FileAlreadyExistsException _) {
            // It has its owner already.
        }
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}
