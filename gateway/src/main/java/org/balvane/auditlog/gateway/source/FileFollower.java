package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.balvane.auditlog.format.json.GapNotice.Cause;
import org.balvane.auditlog.gateway.GatewaySettings.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log files of one directory, oldest first. Each poll looks at every file before it reads any, so that rotations
 * and losses are noticed also while the spool has no room.
 */
final class FileFollower {
    private static final String TYPE = "files";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration STALL_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_BATCH_COUNT_PER_POLL = 64;
    /** The newest files stay open, so that their deletion loses nothing. Older ones are opened when they change. */
    private static final int MAX_OPEN_FILE_COUNT = 256;
    /** How long a file that has left the directory must not grow before it is closed. */
    private static final Duration CLOSE_DELAY = Duration.ofSeconds(30);
    /** The same for a file that none supersedes. An open file keeps its disk space, so it cannot wait for ever. */
    private static final Duration MAX_CLOSE_DELAY = Duration.ofHours(1);
    /** With more open files than this outside the directory, a superseded one is closed early, with a gap entry. */
    private static final int MAX_UNLISTED_FILE_COUNT = 64;

    private static final Duration RETIRED_CURSOR_LIFETIME = Duration.ofDays(7);
    private static final Map<FileCursor.State, Integer> MAX_RETIRED_CURSOR_COUNTS =
            Map.of(FileCursor.State.REWRITTEN, 256, FileCursor.State.MISSING, 16_384);

    private interface FileStep {
        void run() throws IOException, InterruptedException;
    }

    private final FileSource source;
    private final SourceDirectory directory;
    private final SourceContext context;
    private final SourceWatch watch;
    private final DirectoryWatcher directoryWatcher;
    private final UnscannedFiles unscannedFiles;
    private final LinkTargets linkTargets;
    private final ScanHistory scanHistory;
    private final LegacyCursors legacyCursors;
    /** One for each stored cursor. */
    private final List<FollowedFile> files = new ArrayList<>();

    private @Nullable FollowedFile lastReadFile;
    private volatile long pollStartNanos = System.nanoTime();

    // The state of the current poll.
    private final Set<String> problems = new HashSet<>();
    private int batchCount;
    /** Stays true to the end of the poll, so that no newer file overtakes an older one. */
    private boolean isSpoolFull;
    /** A file was rotated during the poll, so the order of the files is out of date. */
    private boolean isScanStale;
    /** Of two such polls in a row the second reads all the same, so that one file cannot hold back the others. */
    private boolean wasScanStale;

    /** {@code previousWriteMillis} is when the previous process last wrote its store. */
    FileFollower(
            Path settingsFile,
            FileSource source,
            SourceContext context,
            DirectoryWatcher directoryWatcher,
            long previousWriteMillis)
            throws InterruptedException {
        this.source = source;
        this.directory = new SourceDirectory(settingsFile, source);
        this.context = context;
        this.directoryWatcher = directoryWatcher;
        unscannedFiles = new UnscannedFiles(directory::isSourceName);
        linkTargets = new LinkTargets(directory, directoryWatcher);
        context.metrics().addSource(source.name());
        watch = new SourceWatch(context, source.name(), TYPE);
        scanHistory = new ScanHistory(context, source.name());
        legacyCursors = new LegacyCursors(context, source);
        CursorKind.FILE.scanRows(
                context.spool(), source.name(), (name, value) -> addFile(new FileCursor(name.readI64(), value)));
        if (watch.getFirstMillis() == 0) {
            if (!legacyCursors.getInodes().isEmpty()) {
                new SourceBatch(context, source.name())
                        .addGap(Cause.NOT_WATCHING, 0, "an upgrade from a version that did not store when it stopped")
                        .submit();
            }
            // Release 0.2.0 stored no time, and no cursor for an empty file. It has read nothing after its last write.
            watch.recordFirstWatch(previousWriteMillis);
        }
    }

    void followForever() throws InterruptedException {
        for (FollowedFile file : selectFiles(FileCursor.State.MISSING)) {
            runStep(file.getPath(), file::watchMovedFile);
        }
        while (true) {
            pollStartNanos = System.nanoTime();
            problems.clear();
            batchCount = 0;
            isSpoolFull = false;
            wasScanStale = isScanStale;
            isScanStale = false;
            pollDirectory();
            context.problems().setProblems(source.name(), TYPE, problems);
            if (batchCount < MAX_BATCH_COUNT_PER_POLL) {
                Thread.sleep(POLL_INTERVAL);
            } else {
                // The spool does not bound batches of inherited records, which have only index rows.
                context.spool().flush();
            }
        }
    }

    /** Runs on another thread than {@link #followForever}, which a file system or the spool can block. */
    void reportStallsForever() throws InterruptedException {
        while (true) {
            boolean isStalled = System.nanoTime() - pollStartNanos > SourceWatch.MAX_INTERVAL.toNanos();
            context.problems()
                    .setProblems(
                            source.name(),
                            "stall",
                            isStalled
                                    ? Set.of("a poll of " + directory.getPath() + " has taken over "
                                            + SourceWatch.MAX_INTERVAL.toSeconds()
                                            + " s; check its file system and the spool")
                                    : Set.of());
            Thread.sleep(STALL_CHECK_INTERVAL);
        }
    }

    private void pollDirectory() throws InterruptedException {
        context.inodeWatcher().deliverEvents();
        files.forEach(file -> file.getUnseenWrites().beginPoll());
        SourceDirectory.Scan scan = scanDirectory();
        // The events of every write that the scan has seen.
        context.inodeWatcher().deliverEvents();
        List<FollowedFile> listed = matchListings(scan == null ? List.of() : scan.files());
        if (scan != null && !isScanStale) {
            retireUnlisted(scan, listed);
        }
        Set<FollowedFile> oldFiles = Set.copyOf(listed.subList(0, Math.max(0, listed.size() - MAX_OPEN_FILE_COUNT)));
        List<FollowedFile> ordered = Stream.concat(
                        files.stream().filter(file -> file.isOpen() && !file.isListed()), listed.stream())
                .sorted(Comparator.comparing(FollowedFile::getModifiedTime))
                .toList();
        // Each file that was observed without an error, and whether it stays open.
        Map<FollowedFile, Boolean> observed = new LinkedHashMap<>();
        for (FollowedFile file : ordered) {
            boolean staysOpen = !oldFiles.contains(file);
            // A descriptor that fails, as a stale one of NFS does, is replaced at the next poll.
            closeUnless(
                    runStep(file.getPath(), () -> observed.put(observeFile(file, staysOpen), staysOpen)) && staysOpen,
                    file);
        }
        if (observed.keySet().stream().anyMatch(file -> !file.getSpooler().isFinished())) {
            // A read would wait for a recipient, and no file would be watched meanwhile.
            context.findSealingProblem().ifPresent(problem -> {
                problems.add(problem);
                observed.clear();
            });
        }
        for (Map.Entry<FollowedFile, Boolean> entry : observed.entrySet()) {
            FollowedFile file = entry.getKey();
            if (!file.getSpooler().isFinished() && (!isScanStale || wasScanStale) && hasRoom()) {
                closeUnless(runStep(file.getPath(), () -> readFile(file)) && entry.getValue(), file);
            }
        }
        for (FollowedFile file : selectFiles(FileCursor.State.MISSING)) {
            file.reportLateWrite();
        }
        deleteExpiredCursors();
    }

    /** Returns null if the directory cannot be listed, or must not be read yet. */
    private SourceDirectory.@Nullable Scan scanDirectory() throws InterruptedException {
        Set<String> names = new HashSet<>();
        Set<Long> inodes = new HashSet<>(legacyCursors.getInodes());
        for (FollowedFile file : selectFiles(FileCursor.State.PRESENT)) {
            names.add(file.getCursor().name);
            inodes.add(file.getCursor().inode);
        }
        try {
            directoryWatcher.watchDirectory(directory.getPath(), unscannedFiles);
        } catch (IOException e) {
            problems.add("cannot watch " + directory.getPath() + " for short-lived files: " + e.getMessage());
        }
        linkTargets.watchTargets(problems::add);
        directoryWatcher.deliverEvents();
        unscannedFiles.beginScan();
        linkTargets.beginScan();
        try {
            SourceDirectory.Scan scan = directory.scanFiles(watch.getFirstMillis(), names::contains);
            scan.files().forEach(listing -> inodes.remove(listing.identity().inode()));
            if (!inodes.isEmpty()) {
                // A known file may have any name by now.
                scan = directory.scanFiles(watch.getFirstMillis(), _ -> true);
            }
            problems.addAll(scan.problemsByName().values());
            Optional<String> upgradeProblem = legacyCursors.matchRotations(directory, scan.files(), files);
            if (upgradeProblem.isPresent()) {
                problems.add(upgradeProblem.get());
                return null;
            }
            directoryWatcher.deliverEvents();
            boolean hasMissedFile = linkTargets.finishScan(scan, problems::add);
            hasMissedFile |= unscannedFiles.finishScan(scan);
            scanHistory.recordScan(scan, watch.recordWatching(), hasMissedFile);
            return scan;
        } catch (IOException e) {
            problems.add(SourceDirectory.describeError(directory.getPath(), e));
            return null;
        }
    }

    /** Gives each listing of the source to its file or to a new one, and returns those files in the same order. */
    private List<FollowedFile> matchListings(List<FileListing> listings) throws InterruptedException {
        files.forEach(file -> file.setListing(null));
        Map<Long, List<FollowedFile>> filesByInode = Stream.concat(
                        selectFiles(FileCursor.State.PRESENT).stream(), selectFiles(FileCursor.State.MISSING).stream())
                .collect(Collectors.groupingBy(file -> file.getCursor().inode));
        List<FollowedFile> listed = new ArrayList<>();
        for (FileListing listing : listings) {
            runStep(listing.path(), () -> {
                for (FollowedFile known :
                        filesByInode.getOrDefault(listing.identity().inode(), List.of())) {
                    if (!known.isListed() && known.isSameFile(listing)) {
                        known.setListing(listing);
                        listed.add(known);
                        return;
                    }
                }
                if (listing.isSelected() || legacyCursors.hasCursor(listing)) {
                    FollowedFile file =
                            addFile(new FileCursor(listing.identity().inode()));
                    file.setListing(listing);
                    file.markNew();
                    file.storeCursor(file.createBatch()).submit();
                    listed.add(file);
                }
            });
        }
        return listed;
    }

    private void retireUnlisted(SourceDirectory.Scan scan, List<FollowedFile> listed) throws InterruptedException {
        long unlistedCount =
                files.stream().filter(file -> file.isOpen() && !file.isListed()).count();
        for (FollowedFile file : selectFiles(FileCursor.State.PRESENT)) {
            if (!file.isListed()
                    && !scan.problemsByName().containsKey(file.getCursor().name)
                    && !mayHaveRecords(file, listed)) {
                boolean isSuperseded = listed.stream().anyMatch(file::isSupersededBy);
                // The successor may be another writer's, so it does not show by itself that this file is finished.
                boolean isFinished = isSuperseded
                        && System.currentTimeMillis() - file.getLastWriteMillis() >= MAX_CLOSE_DELAY.toMillis();
                if (!file.isOpen()
                        || isFinished
                        || (isSuperseded && unlistedCount > MAX_UNLISTED_FILE_COUNT)
                        || System.nanoTime() - file.getActiveNanos() > MAX_CLOSE_DELAY.toNanos()) {
                    unlistedCount -= file.isOpen() ? 1 : 0;
                    runStep(file.getPath(), () -> file.markMissing(file.isOpen() && !isFinished));
                }
            }
        }
        // An empty directory may be a file system that is not mounted yet.
        if (!legacyCursors.getInodes().isEmpty()
                && !listed.isEmpty()
                && scan.problemsByName().isEmpty()) {
            Set<Long> unusedInodes = new HashSet<>(legacyCursors.getInodes());
            listed.forEach(file -> unusedInodes.remove(file.getCursor().inode));
            legacyCursors.deleteMissing(unusedInodes);
        }
    }

    /** The writer of a deleted or moved file may continue it for as long as it has written to no other file. */
    private static boolean mayHaveRecords(FollowedFile unlisted, List<FollowedFile> listed) {
        return unlisted.isOpen()
                && (!unlisted.isComplete()
                        || System.nanoTime() - unlisted.getActiveNanos() < CLOSE_DELAY.toNanos()
                        || listed.stream().noneMatch(file -> file.hasGrownAfter(unlisted.getActiveNanos())));
    }

    /** Returns {@code file}, or its successor if it was rewritten. */
    private FollowedFile observeFile(FollowedFile file, boolean staysOpen) throws IOException, InterruptedException {
        if (staysOpen) {
            file.openContent();
        }
        try {
            file.startWatching();
        } catch (IOException e) {
            problems.add("cannot watch the files in " + directory.getPath() + " for truncations and late writes: "
                    + e.getMessage());
        }
        FollowedFile current = file;
        if (!file.observeContent()) {
            current = file.replaceRewritten();
            files.add(current);
            // The next scan finds a copy that was made just before a truncation, whose records come first.
            isScanStale |= current.getCursor().size < file.getCursor().size;
        }
        legacyCursors.migrateCursor(current);
        return current;
    }

    private void readFile(FollowedFile file) throws IOException, InterruptedException {
        RecordSpooler spooler = file.getSpooler();
        if (spooler.hasBacklog()) {
            file.openContent().requireSplittable();
        }
        if (!file.equals(lastReadFile)) {
            // RecordInheritance reads the index rows of the other files.
            context.spool().flush();
            lastReadFile = file;
        }
        while (hasRoom() && spooler.spoolNextBatch(files)) {
            batchCount++;
        }
        if (hasRoom()) {
            spooler.spoolTail(files);
        }
        String problem = spooler.findLastingProblem();
        if (problem != null) {
            problems.add(problem);
        }
    }

    /** A backlog of files, which are durable where they are, leaves half of the spool to syslog. */
    private boolean hasRoom() {
        isSpoolFull |= context.spool().getByteCount() > context.spool().getMaxBytes() / 2;
        return !isSpoolFull && batchCount < MAX_BATCH_COUNT_PER_POLL;
    }

    private void closeUnless(boolean staysOpen, FollowedFile file) throws InterruptedException {
        if (!staysOpen && file.isOpen()) {
            runStep(file.getPath(), file::closeContent);
        }
    }

    /** Returns whether {@code step} succeeded. Its failure concerns only the file at {@code path}. */
    private boolean runStep(Path path, FileStep step) throws InterruptedException {
        try {
            step.run();
            return true;
        } catch (IOException e) {
            boolean isRotation = e instanceof NoSuchFileException || e instanceof EOFException;
            isScanStale |= isRotation;
            if (!isRotation || wasScanStale) {
                problems.add(SourceDirectory.describeError(path, e));
            }
        }
        return false;
    }

    private void deleteExpiredCursors() throws InterruptedException {
        long oldestMillis = System.currentTimeMillis() - RETIRED_CURSOR_LIFETIME.toMillis();
        Set<FollowedFile> expired = new HashSet<>();
        files.stream()
                .filter(file -> file.getCursor().state != FileCursor.State.PRESENT
                        && !file.getUnseenWrites().isWatching()
                        && (file.getCursor().isUnread() || file.getCursor().timeMillis < oldestMillis))
                .forEach(expired::add);
        MAX_RETIRED_CURSOR_COUNTS.forEach((state, maxCount) -> selectFiles(state).stream()
                .sorted(Comparator.comparingLong(file -> -file.getCursor().timeMillis))
                .skip(maxCount)
                .forEach(expired::add));
        for (FollowedFile file : expired) {
            file.deleteCursor();
        }
        files.removeAll(expired);
    }

    private List<FollowedFile> selectFiles(FileCursor.State state) {
        return files.stream().filter(file -> file.getCursor().state == state).toList();
    }

    private FollowedFile addFile(FileCursor cursor) {
        files.add(new FollowedFile(source, context, directory.getPath(), cursor));
        return files.getLast();
    }
}
