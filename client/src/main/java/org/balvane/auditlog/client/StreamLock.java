package org.balvane.auditlog.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The exclusive use of one stream number among the processes that share a state directory. */
final class StreamLock implements AutoCloseable {
    /** Closing any channel of a file drops the process's POSIX locks on it, so a held file must not be opened again. */
    private static final Set<Path> HELD_FILES = ConcurrentHashMap.newKeySet();

    private final Path file;
    private final FileChannel channel;
    private final int stream;

    private StreamLock(Path file, FileChannel channel, int stream) {
        this.file = file;
        this.channel = channel;
        this.stream = stream;
    }

    /** Locks the lowest free stream from {@code firstStream} to {@code lastStream}, preferring one that is not retained. */
    static StreamLock acquire(Path lockDirectory, int firstStream, int lastStream) throws IOException {
        Path directory = Files.createDirectories(lockDirectory).toRealPath();
        for (boolean takesRetained : new boolean[] {false, true}) {
            for (int stream = firstStream; stream <= lastStream; stream++) {
                Path file = directory.resolve("stream-" + stream + ".lock");
                StreamLock lock = takesRetained || file.toFile().length() == 0 ? tryAcquire(file, stream) : null;
                if (lock != null) {
                    return lock;
                }
            }
        }
        throw new UnavailableException((firstStream == lastStream
                        ? "stream " + firstStream
                        : "every stream from " + firstStream + " to " + lastStream)
                + " is locked by another client in " + directory);
    }

    private static @Nullable StreamLock tryAcquire(Path file, int stream) throws IOException {
        if (!HELD_FILES.add(file)) {
            return null;
        }
        StreamLock lock = null;
        try {
            lock = tryLock(file, stream);
        } finally {
            if (lock == null) {
                HELD_FILES.remove(file);
            }
        }
        return lock;
    }

    private static @Nullable StreamLock tryLock(Path file, int stream) throws IOException {
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = null;
        try {
            lock = channel.tryLock();
        } finally {
            if (lock == null) {
                channel.close();
            }
        }
        return lock == null ? null : new StreamLock(file, channel, stream);
    }

    int getStream() {
        return stream;
    }

    /** A stream is retained while its lock file is not empty. */
    void setRetained(boolean isRetained) throws IOException {
        if (isRetained) {
            channel.write(ByteBuffer.wrap(new byte[] {'\n'}), 0);
        } else {
            channel.truncate(0);
        }
        channel.force(true);
    }

    @Override
    public synchronized void close() throws IOException {
        if (channel.isOpen()) {
            channel.close();
            HELD_FILES.remove(file);
        }
    }
}
