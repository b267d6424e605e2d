package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LruCache;
import org.jspecify.annotations.Nullable;

/**
 * One node's range files and their catalog. It holds a prefix of the certified ranges, apart from the expired ones and the suspects in it. One thread may
 * write while others read.
 */
public final class RangeStore {
    private static final int CACHED_FILE_COUNT = 16;
    private static final int MAX_SUSPECT_COUNT = 4096;

    private final CodedLayout layout;
    private final int member;
    private final CustodyCatalog catalog;
    private final Consumer<String> onDamage;

    /** The held ranges in whose files a read failed, by number. */
    private final NavigableMap<Long, RangeDescriptor> suspects = new ConcurrentSkipListMap<>();

    private volatile LruCache<Custody, RangeFile> files = new LruCache<>(CACHED_FILE_COUNT);
    private volatile @Nullable RangeDescriptor lastHeld;
    private volatile CertifiedRanges.Prefix expired = CertifiedRanges.Prefix.EMPTY;
    private final AssignedFragments fragments;

    interface FileQuery<T> {
        T run(RangeFile file) throws IOException;
    }

    /** Creates no file. The store holds nothing until {@link #markHeld} has seen each range file. */
    public RangeStore(Path dataDirectory, int member, Consumer<String> onDamage) throws IOException {
        this.member = member;
        this.onDamage = onDamage;
        layout = CodedLayout.of(dataDirectory);
        catalog = new CustodyCatalog(layout.getCatalog());
        fragments = new AssignedFragments(member, layout);
    }

    CodedLayout getLayout() {
        return layout;
    }

    int getMember() {
        return member;
    }

    AssignedFragments getFragments() {
        return fragments;
    }

    CertifiedRanges.Prefix getExpired() {
        return expired;
    }

    boolean isHeld(long number) {
        return number >= expired.rangeCount() && number < getHeldCount();
    }

    /** Stops serving and repairing the ranges of a checkpointed {@code prefix}, which the catalog has. */
    void markExpired(CertifiedRanges.Prefix prefix) throws IOException {
        if (prefix.rangeCount() > expired.rangeCount()) {
            expired = prefix;
        }
        suspects.headMap(prefix.rangeCount()).clear();
        if (getHeldCount() < prefix.rangeCount()) {
            lastHeld = catalog.read(prefix.rangeCount() - 1).range();
        }
    }

    /** Deletes the oldest files of expired ranges, so that what remains after a crash is a suffix. Returns false if there is none. */
    boolean deleteExpiredFiles() throws IOException {
        long number = layout.findFirstNumber();
        if (number < 0 || number >= expired.rangeCount()) {
            return false;
        }
        for (long end = Math.min(expired.rangeCount(), CodedLayout.getBucketEnd(number)); number < end; number++) {
            Files.deleteIfExists(layout.getRangeFile(number));
        }
        if (number == CodedLayout.getBucketEnd(number - 1)) {
            Files.delete(Objects.requireNonNull(layout.getRangeFile(number - 1).getParent()));
        }
        return true;
    }

    CustodyCatalog getCatalog() {
        return catalog;
    }

    @Nullable
    RangeDescriptor getLastHeld() {
        return lastHeld;
    }

    long getHeldCount() {
        RangeDescriptor last = lastHeld;
        return last == null ? 0 : last.number() + 1;
    }

    NavigableMap<Long, RangeDescriptor> getSuspects() {
        return suspects;
    }

    /** Extends the held prefix by {@code range}. */
    void markHeld(RangeDescriptor range) {
        lastHeld = range;
    }

    /** Forgets the ranges from a damaged row of the catalog on. Their files are found again once the rows are restored. */
    void dropDamagedRows() throws IOException {
        if (catalog.dropDamagedRows()) {
            lastHeld = null;
            suspects.clear();
            onDamage.accept(layout.getCatalog() + " is damaged from row "
                    + catalog.getSeries().getCount() + " on");
        }
    }

    /** Runs {@code query} on the file of a held range. A failure makes it a suspect, and is a {@link HistoryUnavailableException}. */
    <T> T queryFile(Custody custody, FileQuery<T> query) {
        Path path = layout.getRangeFile(custody.range().number());
        try {
            return query.run(files.get(custody, () -> checkStatement(RangeFile.open(path), custody)));
        } catch (IOException | FormatException e) {
            throw reportDamage(custody, e);
        }
    }

    /** Reads a held range's file from its device, and makes it a suspect if it is damaged. Returns whether it is intact. */
    boolean scrub(Custody custody, HistoryMaintenance.Throttle throttle) throws InterruptedException {
        try {
            checkStatement(
                    RangeFile.readBack(layout.getRangeFile(custody.range().number()), throttle), custody);
            return true;
        } catch (IOException | FormatException e) {
            reportDamage(custody, e);
            return false;
        }
    }

    /** Returns the pending file, or null if it is absent or damaged. */
    @Nullable
    RangeFile readPending() throws IOException, InterruptedException {
        try {
            RangeFile file = RangeFile.readBack(layout.getPendingFile(), _ -> {});
            // A killed process may have left its name unsynced.
            AtomicFiles.syncDirectory(layout.directory());
            return file;
        } catch (NoSuchFileException | FormatException _) {
            return null;
        }
    }

    /** Durably renames a synced file. */
    void publish(Path source, Path target) throws IOException {
        Path directory = Objects.requireNonNull(target.getParent());
        AtomicFiles.createDirectories(directory);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        AtomicFiles.syncDirectory(directory);
        files = new LruCache<>(CACHED_FILE_COUNT);
    }

    private RangeFile checkStatement(RangeFile file, Custody custody) {
        if (!file.getCustody().equals(custody) || fragments.isUnexpectedlyIncomplete(file)) {
            throw new FormatException("the file is not the fragment of member " + member + " of " + custody.range());
        }
        return file;
    }

    private HistoryUnavailableException reportDamage(Custody custody, Exception cause) {
        long number = custody.range().number();
        String description = "cannot read " + layout.getRangeFile(number) + ": " + cause;
        if (!Thread.currentThread().isInterrupted()
                && number >= expired.rangeCount()
                && suspects.size() < MAX_SUSPECT_COUNT
                && suspects.putIfAbsent(number, custody.range()) == null) {
            onDamage.accept(description);
        }
        return new HistoryUnavailableException(HistoryUnavailableException.Reason.DAMAGED, description);
    }
}
