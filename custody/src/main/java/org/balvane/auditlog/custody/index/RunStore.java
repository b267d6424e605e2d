package org.balvane.auditlog.custody.index;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.index.RunId;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The run files of one node. All follow from the log, so a damaged one is dropped and built again. Nodes finish a merge at different
 * times, so a merged run is offered to clients only after a delay, and its children stay for a while after that. Thread-safe.
 */
final class RunStore {
    static final Duration MIN_OFFER_DELAY = Duration.ofSeconds(2);
    static final Duration DELETION_DELAY = Duration.ofSeconds(20);

    private static final Logger LOG = LoggerFactory.getLogger(RunStore.class);

    /** A parent sorts before its children. */
    private static final Comparator<RunId> ORDER =
            Comparator.comparingLong(RunId::firstIndex).thenComparingInt(id -> -id.level());

    private final Path directory;
    private final LongSupplier nanoClock;
    private final NavigableMap<RunId, StoredRun> runs = new TreeMap<>(ORDER);

    /** A run is offered {@code delayNanos} after {@code createdNanos}. */
    private record StoredRun(RunFile file, long createdNanos, long delayNanos) {}

    interface FileQuery<T> {
        T run(RunFile file) throws IOException;
    }

    interface Writer {
        /** Returns the hash of the run's header. */
        Hash writeRun(Path path) throws IOException, InterruptedException;
    }

    RunStore(Path directory, LongSupplier nanoClock) {
        this.directory = directory;
        this.nanoClock = nanoClock;
    }

    /** Reads the directory, and deletes incomplete files and the runs that end after {@code treeSize}. */
    void loadRuns(long treeSize) throws IOException {
        if (!Files.isDirectory(directory)) {
            return;
        }
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "*.{run,incomplete}")) {
            for (Path path : paths) {
                RunFile file = openIntact(path);
                if (file != null && file.id().getEndIndex() <= treeSize) {
                    putRun(file, 0);
                } else {
                    Files.delete(path);
                }
            }
        }
    }

    /** A run that {@code isNew}, unlike one that other nodes have, is offered only once they can have built it too. */
    void addRun(RunId id, boolean isNew, Writer writer) throws IOException, InterruptedException {
        if (!Files.isDirectory(directory)) {
            // This must not recreate a data directory that was deleted.
            Files.createDirectory(directory);
        }
        long startNanos = nanoClock.getAsLong();
        Path temporaryPath = directory.resolve(Thread.currentThread().threadId() + ".incomplete");
        try {
            Hash headerHash = writer.writeRun(temporaryPath);
            Files.move(temporaryPath, getPath(id), StandardCopyOption.ATOMIC_MOVE);
            if (id.level() > 0) {
                AtomicFiles.syncDirectory(directory);
            }
            putRun(
                    new RunFile(getPath(id), id, headerHash),
                    id.level() == 0 || !isNew
                            ? 0
                            : MIN_OFFER_DELAY.toNanos() + 2 * (nanoClock.getAsLong() - startNanos));
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(temporaryPath);
            throw e;
        }
    }

    synchronized @Nullable RunFile findRun(RunId id) {
        StoredRun run = runs.get(id);
        return run == null ? null : run.file();
    }

    /** Lists the runs that no other contains, in log order. */
    synchronized List<RunFile> listOutermost() {
        List<RunFile> files = new ArrayList<>();
        for (Map.Entry<RunId, StoredRun> next = runs.firstEntry();
                next != null;
                next = runs.higherEntry(RunId.findEnclosing(0, next.getKey().getEndIndex() - 1))) {
            files.add(next.getValue().file());
        }
        return files;
    }

    /** Lists the largest disjoint runs that clients may use, in log order. */
    synchronized List<RunFile> listOffered() {
        List<RunFile> files = new ArrayList<>();
        long nowNanos = nanoClock.getAsLong();
        for (StoredRun run : runs.values()) {
            if (nowNanos - run.createdNanos() >= run.delayNanos()) {
                addIfDisjoint(files, run.file());
            }
        }
        return files;
    }

    /** Returns all children of a missing parent, of the lowest possible level from {@code minLevel} to {@code maxLevel}, or none. */
    List<RunFile> findSiblings(int minLevel, int maxLevel) {
        List<RunFile> outermost = listOutermost();
        for (int level = minLevel; level <= maxLevel; level++) {
            List<RunFile> siblings = new ArrayList<>();
            for (RunFile file : outermost) {
                RunId id = file.id();
                long parentIndex =
                        RunId.findEnclosing(level + 1, id.firstIndex()).firstIndex();
                if (!siblings.isEmpty() && siblings.getFirst().id().firstIndex() < parentIndex) {
                    siblings.clear();
                }
                if (id.level() == level && siblings.add(file) && siblings.size() == RunId.CHILD_COUNT) {
                    return siblings;
                }
            }
        }
        return List.of();
    }

    /** Deletes the runs whose ancestor has been offered for long enough, and those that end at or before {@code expiredSize}. */
    void deleteObsoleteRuns(long expiredSize) throws IOException {
        for (RunFile file : listObsolete(expiredSize)) {
            deleteRun(file);
        }
    }

    /** Runs {@code query}. A failure drops the run, and is a {@link HistoryUnavailableException}. */
    <T> T queryFile(RunFile file, FileQuery<T> query) {
        try {
            return query.run(file);
        } catch (IOException | FormatException e) {
            String description = "cannot read " + file.path() + ": " + e;
            if (!Thread.currentThread().isInterrupted()
                    && (e instanceof FormatException || Files.notExists(file.path()))) {
                dropDamagedRun(file, description);
            }
            throw HistoryUnavailableException.ofReadFailure(description, e);
        }
    }

    private void dropDamagedRun(RunFile file, String description) {
        try {
            if (deleteRun(file)) {
                LOG.warn("Building {} again: {}", file.id(), description);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete the damaged {}", file.path(), e);
        }
    }

    /** Returns false if {@code file} was deleted before. */
    private boolean deleteRun(RunFile file) throws IOException {
        boolean wasStored = removeRun(file.id());
        if (wasStored) {
            Files.deleteIfExists(file.path());
        }
        return wasStored;
    }

    private synchronized boolean removeRun(RunId id) {
        return runs.remove(id) != null;
    }

    private synchronized List<RunFile> listObsolete(long expiredSize) {
        List<RunFile> obsolete = new ArrayList<>();
        long nowNanos = nanoClock.getAsLong();
        long supersededEnd = expiredSize;
        for (StoredRun run : runs.values()) {
            long endIndex = run.file().id().getEndIndex();
            if (endIndex <= supersededEnd) {
                obsolete.add(run.file());
            } else if (nowNanos - run.createdNanos() >= 2 * run.delayNanos() + DELETION_DELAY.toNanos()) {
                supersededEnd = endIndex;
            }
        }
        return obsolete;
    }

    private synchronized void putRun(RunFile file, long delayNanos) {
        runs.put(file.id(), new StoredRun(file, nanoClock.getAsLong(), delayNanos));
    }

    private @Nullable RunFile openIntact(Path path) throws IOException {
        try {
            RunFile file = RunFile.open(path);
            return path.equals(getPath(file.id())) ? file : null;
        } catch (FormatException _) {
            return null;
        }
    }

    private Path getPath(RunId id) {
        return directory.resolve(String.format(Locale.ROOT, "%015d-%d.run", id.firstIndex(), id.level()));
    }

    private static void addIfDisjoint(List<RunFile> files, RunFile file) {
        if (files.isEmpty() || files.getLast().id().getEndIndex() <= file.id().firstIndex()) {
            files.add(file);
        }
    }
}
