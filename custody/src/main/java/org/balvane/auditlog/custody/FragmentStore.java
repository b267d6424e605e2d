package org.balvane.auditlog.custody;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.ColdStorageException;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.jspecify.annotations.Nullable;

/**
 * One node's range files in its member's directory or S3 store. An absent file is a {@link NoSuchFileException}, and an unreadable one a
 * {@link FormatException}. Any other failure is an outage, which must start no repair: a {@link HistoryUnavailableException}. Thread-safe.
 */
public final class FragmentStore implements Closeable {
    private final Archive.Opener opener;
    private final String location;
    private final String prefix;

    /** A read from a socket or a hung mount ignores an interrupt, so the callers only wait for these threads. */
    private final ExecutorService executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("fragment-store-", 0).daemon().factory());

    /** For reads. It is opened again after an outage, whose cause may be expired credentials. */
    private @Nullable Archive archive;

    private interface Operation<T> {
        T run(Archive archive) throws IOException;
    }

    /** Opens nothing yet. Several nodes, members and clusters may share a {@code location}. */
    public FragmentStore(Archive.Opener opener, String location, Origin origin, int member) {
        this.opener = opener;
        this.location = location;
        prefix = CodedLayout.getStorePrefix(origin) + member + "/";
    }

    /** Throws unless the store answers a listing. */
    public void checkAvailable() throws IOException {
        var _ = listBucket(0);
    }

    RangeLocation locateFile(long number) {
        return new StoredFile(getKey(number));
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
        for (Archive.StoredFile file : runOnNewArchive(store -> store.listFiles(keyPrefix))) {
            long listed = CodedLayout.parseNumber(file.key());
            if (listed >= 0 && file.key().equals(getKey(listed))) {
                numbers.add(listed);
            }
        }
        return numbers;
    }

    /** Creates or replaces a file atomically and durably. */
    void uploadFile(long number, Path source) throws IOException {
        runOnNewArchive(store -> {
            store.replaceFile(getKey(number), source);
            return source;
        });
    }

    /** Deletes what a kill during an upload has left in the bucket of {@code number}. */
    void deleteAbandonedFiles(long number) throws IOException {
        runOperation(store -> store.deleteAbandonedFiles(getBucketPrefix(number), false));
    }

    void deleteFile(long number) throws IOException {
        runOperation(store -> {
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
    private <T> T runOnNewArchive(Operation<T> operation) throws IOException {
        return awaitResult(() -> {
            try (Archive store = opener.openArchive(location)) {
                return operation.run(store);
            } catch (NoSuchFileException | FormatException e) {
                throw new IOException(e);
            }
        });
    }

    private <T> T runOperation(Operation<T> operation) throws IOException {
        try {
            return awaitResult(() -> operation.run(openArchive()));
        } catch (NoSuchFileException e) {
            var _ = runOnNewArchive(store -> store);
            throw e;
        }
    }

    private <T> T awaitResult(Callable<T> task) throws IOException {
        Future<T> result = executor.submit(task);
        try {
            return result.get();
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
            throw new HistoryUnavailableException(
                    HistoryUnavailableException.Reason.DAMAGED,
                    "the fragment store " + location + " is unavailable: "
                            + describeFailure(Objects.requireNonNull(e.getCause())));
        }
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
        private final String key;

        StoredFile(String key) {
            this.key = key;
        }

        @Override
        public long readSize() throws IOException {
            return runOperation(store -> store.describeFile(key).size());
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            return length == 0 ? Bytes.EMPTY : runOperation(store -> readPart(store, offset, length));
        }

        @Override
        public void dropCachedContent() throws IOException {
            runOperation(store -> {
                store.dropCachedContent(key);
                return key;
            });
        }

        @Override
        public String toString() {
            return key + " in " + location;
        }

        private Bytes readPart(Archive store, long offset, int length) throws IOException {
            try {
                return readExactly(store, offset, length);
            } catch (NoSuchFileException | ColdStorageException | FormatException e) {
                throw e;
            } catch (IOException | RuntimeException _) {
                // A part that fails twice, while the store still describes its file, is lost like a bad sector.
                store.describeFile(key);
            }
            try {
                return readExactly(store, offset, length);
            } catch (IOException | RuntimeException e) {
                store.describeFile(key);
                throw new FormatException("offset " + offset + " is unreadable: " + e, e);
            }
        }

        private Bytes readExactly(Archive store, long offset, int length) throws IOException {
            Bytes part = store.readRange(key, offset, length);
            FormatException.checkRange("the length of the part at offset " + offset, part.length(), length, length);
            return part;
        }
    }
}
