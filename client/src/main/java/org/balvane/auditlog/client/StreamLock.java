package org.balvane.auditlog.client;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/** The exclusive use of one stream number among the processes that share a state directory. */
final class StreamLock implements AutoCloseable {
    /** The rest of a client's quota is for spools, which choose their own stream numbers. */
    private static final int ASSIGNED_STREAM_COUNT = Limits.MAX_STREAMS_PER_CLIENT - 8;

    /** A used stream occupies the ledger permanently, so only this many stay reserved for processes that have ended. */
    private static final int MAX_ABANDONED_STREAM_COUNT = 16;

    private static final Path MACHINE_ID_FILE = Path.of("/etc/machine-id");

    /** Closing any channel of a file drops the process's POSIX locks on it, so a held file must not be opened again. */
    private static final Set<Path> HELD_FILES = ConcurrentHashMap.newKeySet();

    /** Chooses and locks a stream. */
    interface Selector {
        StreamLock acquire(Path lockDirectory) throws IOException;
    }

    private final Path file;
    /** Null if another client holds the lock. */
    private final @Nullable FileChannel channel;

    private final int stream;

    private StreamLock(Path file, @Nullable FileChannel channel, int stream) {
        this.file = file;
        this.channel = channel;
        this.stream = stream;
    }

    static StreamLock acquire(Path lockDirectory, int stream) throws IOException {
        StreamLock lock =
                tryAcquire(AtomicFiles.createSharedDirectories(lockDirectory).toRealPath(), stream);
        if (lock == null) {
            throw new UnavailableException("stream " + stream + " is locked by another client in " + lockDirectory);
        }
        return lock;
    }

    /** Like {@link #acquire}, but if another client holds the lock, the result excludes nobody and retains nothing. */
    static StreamLock acquireOrShare(Path lockDirectory, int stream) throws IOException {
        Path directory = AtomicFiles.createSharedDirectories(lockDirectory).toRealPath();
        StreamLock lock = tryAcquire(directory, stream);
        return lock == null ? new StreamLock(getFile(directory, stream), null, stream) : lock;
    }

    /**
     * Locks the first free stream from {@link #computeFirstStream} on that is not retained, or else the oldest abandoned one: retained, but not locked.
     *
     * @param mayRetain whether the caller could abandon the stream too. If {@link #MAX_ABANDONED_STREAM_COUNT} streams are
     *     abandoned, such a caller takes the oldest of them in preference to a stream that was never used
     */
    static StreamLock acquireFree(Path lockDirectory, boolean mayRetain) throws IOException {
        Path directory = AtomicFiles.createSharedDirectories(lockDirectory).toRealPath();
        int firstStream = computeFirstStream(directory);
        for (int offset = 0; offset < ASSIGNED_STREAM_COUNT; offset++) {
            int stream = (firstStream + offset) % ASSIGNED_STREAM_COUNT;
            StreamLock lock = mayRetain && Files.notExists(getFile(directory, stream))
                    ? tryReclaim(directory, MAX_ABANDONED_STREAM_COUNT)
                    : null;
            if (lock == null && !isRetained(directory, stream)) {
                lock = tryAcquire(directory, stream);
            }
            if (lock != null) {
                return lock;
            }
        }
        StreamLock lock = tryReclaim(directory, 1);
        if (lock == null) {
            throw new UnavailableException("all " + ASSIGNED_STREAM_COUNT + " streams in " + directory
                    + " are locked by other clients; wait for one to end, or use another credential");
        }
        return lock;
    }

    /**
     * Returns a stream number that depends on the machine and on {@code lockDirectory}. Locks do not span machines or directories,
     * and processes that share a stream make each other renumber their entries.
     */
    static int computeFirstStream(Path lockDirectory) throws IOException {
        Bytes machineId =
                Files.isReadable(MACHINE_ID_FILE) ? Bytes.wrap(Files.readAllBytes(MACHINE_ID_FILE)) : Bytes.EMPTY;
        Encoder location = new Encoder()
                .write(machineId)
                .writeString(AtomicFiles.createSharedDirectories(lockDirectory)
                        .toRealPath()
                        .toString());
        return Math.floorMod(Hash.compute(location.toBytes()).word0(), ASSIGNED_STREAM_COUNT);
    }

    /** Locks the oldest abandoned stream, if there are at least {@code minAbandonedCount}. */
    private static @Nullable StreamLock tryReclaim(Path directory, int minAbandonedCount) throws IOException {
        Map<Integer, FileTime> retentionTimes = new TreeMap<>();
        for (int stream = 0; stream < ASSIGNED_STREAM_COUNT; stream++) {
            try (StreamLock probe = isRetained(directory, stream) ? tryAcquire(directory, stream) : null) {
                if (probe != null) {
                    retentionTimes.put(stream, Files.getLastModifiedTime(probe.file));
                }
            }
        }
        while (retentionTimes.size() >= minAbandonedCount) {
            int oldest = Collections.min(retentionTimes.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            StreamLock lock = tryAcquire(directory, oldest);
            if (lock != null) {
                return lock;
            }
            retentionTimes.remove(oldest);
        }
        return null;
    }

    private static Path getFile(Path directory, int stream) {
        return directory.resolve("stream-" + stream + ".lock");
    }

    private static boolean isRetained(Path directory, int stream) {
        return getFile(directory, stream).toFile().length() > 0;
    }

    private static @Nullable StreamLock tryAcquire(Path directory, int stream) throws IOException {
        Path file = getFile(directory, stream);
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
        try {
            AtomicFiles.copyOwner(file.resolveSibling("."), Files.createFile(file));
        } catch (FileAlreadyExistsException _) {
            // An earlier process has used the stream.
        }
        FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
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

    Path getDirectory() {
        return Objects.requireNonNull(file.getParent());
    }

    int getStream() {
        return stream;
    }

    /** A stream is retained while its lock file is not empty. */
    void setRetained(boolean isRetained) throws IOException {
        if (channel == null) {
            return;
        }
        if (isRetained) {
            channel.write(ByteBuffer.wrap(new byte[] {'\n'}), 0);
        } else {
            channel.truncate(0);
        }
        channel.force(true);
    }

    @Override
    public synchronized void close() throws IOException {
        if (channel != null && channel.isOpen()) {
            channel.close();
            HELD_FILES.remove(file);
        }
    }
}
