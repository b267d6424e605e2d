package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/** The exclusive right to write a data directory. */
final class DirectoryLock implements Closeable {
    /** Closing any channel of a file releases the process's POSIX lock on it, so a second one is never opened. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private final Path directory;
    private final FileChannel channel;

    private DirectoryLock(Path directory, FileChannel channel) {
        this.directory = directory;
        this.channel = channel;
    }

    static DirectoryLock acquire(DataLayout layout) throws IOException {
        DirectoryLock lock = tryAcquire(layout);
        if (lock == null) {
            throw new FileSystemException(
                    layout.directory().toString(), null, "the data directory is in use by another node");
        }
        return lock;
    }

    /** A backup may omit the lock file and empty directories, and the node's account may not be the caller's. */
    static DirectoryLock acquireForOperator(DataLayout layout) throws IOException {
        AtomicFiles.createSharedDirectories(layout.getTemporaryDirectory());
        if (!Disk.exists(layout.getLockFile())) {
            AtomicFiles.write(layout.getLockFile(), "");
        }
        return acquire(layout);
    }

    static @Nullable DirectoryLock tryAcquire(DataLayout layout) throws IOException {
        Path directory = layout.directory().toRealPath();
        if (!LOCKED_DIRECTORIES.add(directory)) {
            return null;
        }
        DirectoryLock lock = null;
        try {
            FileChannel channel =
                    FileChannel.open(layout.getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (channel.tryLock() == null) {
                channel.close();
            } else {
                lock = new DirectoryLock(directory, channel);
            }
            return lock;
        } finally {
            if (lock == null) {
                LOCKED_DIRECTORIES.remove(directory);
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
        LOCKED_DIRECTORIES.remove(directory);
    }
}
