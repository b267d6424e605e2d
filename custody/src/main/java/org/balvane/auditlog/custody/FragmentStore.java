package org.balvane.auditlog.custody;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * One node's range files in its member's directory or S3 store. A file that a working listing lacks is a {@link NoSuchFileException},
 * and a short one a {@link FormatException}. Any other failure, and a timeout, is an outage, which must start no repair: a
 * {@link HistoryUnavailableException}. Thread-safe.
 */
public final class FragmentStore implements Closeable {
    /** For a request of a reader, apart from the time for its bytes. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    /** For listings, uploads and deletions, for which no client waits. */
    private static final Duration MAINTENANCE_TIMEOUT = Duration.ofMinutes(5);

    private static final int MIN_BYTES_PER_SECOND = 128 << 10;
    /** Bounds the threads that a hung mount keeps. */
    private static final int MAX_THREAD_COUNT = 512;

    private final Duration readTimeout;
    private final Archive.Opener opener;
    private final String location;
    private final String prefix;

    /** A read from a socket or a hung mount ignores an interrupt, so the callers only wait for these threads. */
    private final ExecutorService executor = new ThreadPoolExecutor(
            0,
            MAX_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("fragment-store-", 0).daemon().factory());

    /** For reads. It is opened again after an outage, whose cause may be expired credentials. */
    private @Nullable Archive archive;
    /** Only a read of content ends an outage, since a store may list files that it cannot read. */
    private volatile boolean hasOutage;

    private interface Operation<T> {
        T run(Archive archive) throws IOException;
    }

    /** Opens nothing yet. Several nodes, members and clusters may share a {@code location}. */
    public FragmentStore(Archive.Opener opener, String location, Origin origin, int member) {
        this(opener, location, origin, member, READ_TIMEOUT);
    }

    FragmentStore(Archive.Opener opener, String location, Origin origin, int member, Duration readTimeout) {
        this.readTimeout = readTimeout;
        this.opener = opener;
        this.location = location;
        prefix = CodedLayout.getStorePrefix(origin) + member + "/";
    }

    /** Throws unless the store answers a listing. */
    public void checkAvailable() throws IOException {
        var _ = listBucket(0);
    }

    /**
     * Throws unless the store writes a file and reads it back. It then deletes that file.
     *
     * @param requiresDeletion whether a refused deletion is a failure. A store without a retention may forbid deletions
     */
    public void checkWritable(boolean requiresDeletion) throws IOException {
        String key = prefix + "check-" + UUID.randomUUID();
        Bytes content = Bytes.fromUtf8(key);
        runOnNewArchive(MAINTENANCE_TIMEOUT, store -> {
            store.writeFile(key, content.toByteArray());
            try (Closeable _ = () -> deleteKey(store, key, requiresDeletion)) {
                if (store.describeFile(key).size() != content.length()
                        || !store.readRange(key, 0, content.length()).equals(content)) {
                    throw new IOException(key + " differs from what was written");
                }
            }
            return key;
        });
    }

    private static void deleteKey(Archive store, String key, boolean isRequired) throws IOException {
        try {
            store.deleteFile(key);
        } catch (IOException | RuntimeException e) {
            if (isRequired) {
                throw e;
            }
        }
    }

    /** Returns whether a request has failed since the last successful read. Does not block. */
    boolean hasOutage() {
        return hasOutage;
    }

    RangeLocation locateFile(long number) {
        return new StoredFile(number);
    }

    /** Lists the numbers of the files in the bucket of {@code number}. */
    NavigableSet<Long> listBucket(long number) throws IOException {
        return listNumbers(getBucketPrefix(number));
    }

    NavigableSet<Long> listAllNumbers() throws IOException {
        return listNumbers(prefix);
    }

    private NavigableSet<Long> listNumbers(String keyPrefix) throws IOException {
        NavigableSet<Long> numbers = new TreeSet<>();
        for (Archive.StoredFile file : runOnNewArchive(MAINTENANCE_TIMEOUT, store -> store.listFiles(keyPrefix))) {
            long listed = CodedLayout.parseNumber(file.key());
            if (listed >= 0 && file.key().equals(getKey(listed))) {
                numbers.add(listed);
            }
        }
        return numbers;
    }

    /** Creates or replaces a file atomically and durably. */
    void uploadFile(long number, Path source) throws IOException {
        runOnNewArchive(addTransferTime(MAINTENANCE_TIMEOUT, Files.size(source)), store -> {
            store.replaceFile(getKey(number), source);
            return source;
        });
    }

    /** Deletes what a kill during an upload has left in the bucket of {@code number}. */
    void deleteAbandonedFiles(long number) throws IOException {
        runOnNewArchive(MAINTENANCE_TIMEOUT, store -> store.deleteAbandonedFiles(getBucketPrefix(number), false));
    }

    /** Moves a file below {@code targetPrefix}. The original stays if the store refuses deletions. */
    void moveFile(long number, String targetPrefix) throws IOException {
        String key = getKey(number);
        String targetKey = targetPrefix + key;
        runOnNewArchive(
                addTransferTime(MAINTENANCE_TIMEOUT, 4 * locateFile(number).readSize()),
                store -> store.useFile(key, original -> {
                    store.replaceFile(targetKey, original);
                    if (store.useFile(targetKey, copy -> Files.mismatch(original, copy)) >= 0) {
                        throw new IOException(targetKey + " differs from what was written");
                    }
                    deleteKey(store, key, false);
                    return key;
                }));
    }

    void deleteFile(long number) throws IOException {
        runOperation(number, MAINTENANCE_TIMEOUT, store -> {
            store.deleteFile(getKey(number));
            return number;
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
        closeArchive();
    }

    @Override
    public String toString() {
        return location;
    }

    private String getKey(long number) {
        return prefix + CodedLayout.getRelativePath(number);
    }

    private String getBucketPrefix(long number) {
        return getKey(number).substring(0, getKey(number).lastIndexOf('/') + 1);
    }

    /** Opening shows whether the whole store has gone, as an unmounted directory does, which would otherwise look empty. */
    private <T> T runOnNewArchive(Duration timeout, Operation<T> operation) throws IOException {
        return awaitResult(timeout, () -> {
            try (Archive store = opener.openArchive(location)) {
                return operation.run(store);
            } catch (NoSuchFileException | FormatException e) {
                throw new IOException(e);
            }
        });
    }

    private <T> T runOperation(long number, Duration timeout, Operation<T> operation) throws IOException {
        try {
            return awaitResult(timeout, () -> operation.run(openArchive()));
        } catch (NoSuchFileException e) {
            // A proxy without a route, or a store without its bucket, answers every request with "not found".
            if (listBucket(number).contains(number)) {
                throw recordOutage("it lists " + getKey(number) + ", and does not find it");
            }
            throw e;
        }
    }

    private static Duration addTransferTime(Duration timeout, long byteCount) {
        return timeout.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
    }

    private <T> T awaitResult(Duration timeout, Callable<T> task) throws IOException {
        RemoteReads.checkAllowed();
        FutureTask<T> result = new FutureTask<>(task);
        try {
            executor.execute(result);
            return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            throw recordOutage("it has not answered " + MAX_THREAD_COUNT + " requests");
        } catch (TimeoutException _) {
            result.cancel(true);
            throw recordOutage("it gave no answer within " + timeout.toMillis() + " ms");
        } catch (InterruptedException _) {
            result.cancel(true);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for " + location);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof FormatException damage) {
                throw damage;
            }
            if (e.getCause() instanceof NoSuchFileException absence) {
                throw absence;
            }
            closeArchive();
            throw recordOutage(describeFailure(Objects.requireNonNull(e.getCause())));
        }
    }

    private HistoryUnavailableException recordOutage(String cause) {
        hasOutage = true;
        return new HistoryUnavailableException(
                HistoryUnavailableException.Reason.UNAVAILABLE,
                "the fragment store " + location + " is unavailable: " + cause);
    }

    /** The message of a file system's failure may be only a path. */
    private static String describeFailure(Throwable failure) {
        return failure instanceof FileSystemException || failure.getMessage() == null
                ? failure.toString()
                : failure.getMessage();
    }

    private Archive openArchive() throws IOException {
        synchronized (this) {
            if (archive != null) {
                return archive;
            }
        }
        Archive opened;
        try {
            opened = opener.openArchive(location);
        } catch (NoSuchFileException | FormatException e) {
            throw new IOException(e);
        }
        synchronized (this) {
            if (archive == null) {
                archive = opened;
            } else {
                opened.close();
            }
            return archive;
        }
    }

    private synchronized void closeArchive() {
        try (Archive _ = archive) {
            archive = null;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class StoredFile implements RangeLocation {
        private final long number;
        private final String key;

        StoredFile(long number) {
            this.number = number;
            key = getKey(number);
        }

        @Override
        public long readSize() throws IOException {
            return runOperation(
                    number, readTimeout, store -> store.describeFile(key).size());
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            return length == 0
                    ? Bytes.EMPTY
                    : runOperation(
                            number, addTransferTime(readTimeout, length), store -> readExactly(store, offset, length));
        }

        @Override
        public void dropCachedContent() throws IOException {
            runOperation(number, MAINTENANCE_TIMEOUT, store -> {
                store.dropCachedContent(key);
                return key;
            });
        }

        @Override
        public String toString() {
            return key + " in " + location;
        }

        private Bytes readExactly(Archive store, long offset, int length) throws IOException {
            Bytes part = store.readRange(key, offset, length);
            FormatException.checkRange("the length of the part at offset " + offset, part.length(), length, length);
            hasOutage = false;
            return part;
        }
    }
}
