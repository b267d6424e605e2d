package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.ledger.CertifiedRanges;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryMaintenance;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LruCache;
import org.balvane.auditlog.storage.Pacer;
import org.jspecify.annotations.Nullable;

/**
 * One node's range files and their catalog. It holds a prefix of the certified ranges, apart from the expired ones and the suspects in it. One thread may
 * write while others read.
 */
public final class RangeStore {
    private static final int CACHED_FILE_COUNT = 16;
    private static final int MAX_SUSPECT_COUNT = 4096;

    /** All members read their pending files when a certificate is logged, so a burst would delay a quorum. */
    private static final int READ_BACK_BYTES_PER_SECOND = 32 << 20;

    private final Disk disk;
    private final @Nullable FragmentStore fragmentStore;
    private final CodedLayout layout;
    private final int member;
    private final CustodyCatalog catalog;
    private final Consumer<String> onDamage;

    /** The held ranges in whose files a read failed, or whose files could not be rebuilt, by number. */
    private final NavigableMap<Long, RangeDescriptor> suspects = new ConcurrentSkipListMap<>();

    private volatile LruCache<Custody, RangeFile> files = new LruCache<>(CACHED_FILE_COUNT);

    private volatile @Nullable RangeDescriptor lastHeld;
    private volatile @Nullable RangeFile pending;
    private volatile CertifiedRanges.Prefix expired = CertifiedRanges.Prefix.EMPTY;
    private volatile List<LogSpan> lostSpans = List.of();
    /** The files of a lost branch before this epoch have been moved, or copied if the store refuses deletions. */
    private int movedEpoch;

    private final AssignedFragments fragments;

    /** Rises before and after a held file is replaced. A read that spans that may mix both files, and so proves no damage. */
    private final AtomicLong replacementCount = new AtomicLong();

    interface FileQuery<T> {
        T run(RangeFile file) throws IOException;
    }

    /** Creates no file. The store holds nothing until {@link #holdExistingFiles} has seen the range files. */
    public RangeStore(
            Disk disk, Path dataDirectory, @Nullable FragmentStore fragmentStore, int member, Consumer<String> onDamage)
            throws IOException {
        this.disk = disk;
        this.fragmentStore = fragmentStore;
        this.member = member;
        this.onDamage = onDamage;
        layout = CodedLayout.of(dataDirectory);
        catalog = new CustodyCatalog(disk, layout.getCatalog());
        fragments = new AssignedFragments(member, layout);
    }

    Disk getDisk() {
        return disk;
    }

    @Nullable
    FragmentStore getFragmentStore() {
        return fragmentStore;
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

    List<LogSpan> getLostSpans() {
        return lostSpans;
    }

    /** Ranges in {@code spans} count as held without a file, and are neither read nor repaired. The files and full copies that exist stay. */
    void setLostSpans(List<LogSpan> spans) {
        if (!spans.equals(lostSpans)) {
            lostSpans = spans;
            lastHeld = null;
            suspects.clear();
        }
    }

    boolean isLost(RangeDescriptor range) {
        return lostSpans.stream().anyMatch(span -> span.overlapsHeights(range.firstHeight(), range.lastHeight()));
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
            deleteLocalFile(number);
        }
        return true;
    }

    /** Deletes the bucket with its last file. */
    void deleteLocalFile(long number) throws IOException {
        disk.delete(layout.getRangeFile(number));
        if (number + 1 == CodedLayout.getBucketEnd(number)) {
            try {
                disk.delete(Objects.requireNonNull(layout.getRangeFile(number).getParent()));
            } catch (DirectoryNotEmptyException _) {
                // An empty bucket would only cost each search one listing.
            }
        }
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

    /** Returns false if {@code range} is a suspect already, or there are too many. */
    boolean addSuspect(RangeDescriptor range) {
        return suspects.size() < MAX_SUSPECT_COUNT && suspects.putIfAbsent(range.number(), range) == null;
    }

    /** Extends the held prefix up to {@code range}. */
    void markHeld(RangeDescriptor range) {
        lastHeld = range;
    }

    /**
     * Extends the held prefix by the files that exist, here or in the fragment store, up to the end of a bucket. It opens only the last,
     * and the scrubber checks the others. Returns false if the next range has no file.
     */
    boolean holdExistingFiles() throws IOException {
        long firstNumber = getHeldCount();
        long maxEndNumber = Math.min(catalog.getSeries().getCount(), CodedLayout.getBucketEnd(firstNumber));
        if (firstNumber >= maxEndNumber) {
            return false;
        }
        Set<Long> numbers = layout.listBucket(firstNumber);
        if (fragmentStore != null && !numbers.contains(firstNumber)) {
            numbers.addAll(fragmentStore.listBucket(firstNumber));
        }
        long endNumber = firstNumber;
        while (endNumber < maxEndNumber && numbers.contains(endNumber)) {
            endNumber++;
        }
        if (endNumber == firstNumber) {
            return false;
        }
        Custody last = catalog.read(endNumber - 1);
        boolean isOfLostBranch = false;
        try {
            RangeFile file = RangeFile.open(locateFile(last));
            isOfLostBranch = last.epoch() > movedEpoch
                    && file.getCustody().range().number() == last.range().number()
                    && file.getCustody().epoch() < last.epoch();
            if (!isOfLostBranch) {
                checkStatement(file, last);
            }
        } catch (IOException | FormatException e) {
            reportDamage(last, e);
        }
        if (isOfLostBranch) {
            new LostBranchRanges(this).moveFiles(firstNumber, last.epoch());
            movedEpoch = last.epoch();
            return true;
        }
        markHeld(last.range());
        return true;
    }

    /** Makes suspects of the held ranges without a file, in the first bucket that has any. */
    void addAbsentSuspects() throws IOException {
        boolean hasAdded = false;
        for (long first = expired.rangeCount();
                first < getHeldCount() && !hasAdded;
                first = CodedLayout.getBucketEnd(first)) {
            Set<Long> numbers = layout.listBucket(first);
            if (fragmentStore != null) {
                numbers.addAll(fragmentStore.listBucket(first));
            }
            for (long number = first; number < Math.min(getHeldCount(), CodedLayout.getBucketEnd(first)); number++) {
                if (!numbers.contains(number)) {
                    RangeDescriptor range = catalog.read(number).range();
                    hasAdded |= !isLost(range) && addSuspect(range);
                }
            }
        }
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

    /** Runs {@code query} on the file of a held range. A failure is a {@link HistoryUnavailableException}, and damage makes it a suspect. */
    <T> T queryFile(Custody custody, FileQuery<T> query) {
        long startCount = replacementCount.get();
        try {
            return query.run(files.get(custody, () -> openFile(custody)));
        } catch (IOException | FormatException e) {
            if (replacementCount.get() != startCount) {
                return queryFile(custody, query);
            }
            throw reportDamage(custody, e);
        }
    }

    /** Like {@link #queryFile}, for a peer that may also ask for the pending range. */
    <T> T queryOfferedFile(long number, FileQuery<T> query) throws IOException {
        RangeFile file = pending;
        if (isHeld(number)) {
            return queryFile(catalog.read(number), query);
        }
        if (file == null || file.getCustody().range().number() != number) {
            throw new IOException("this node lacks range " + number);
        }
        return query.run(file);
    }

    /** Reads a held range's file from its device, and makes it a suspect if it is damaged. Returns whether it is intact. */
    boolean scrub(Custody custody, HistoryMaintenance.Throttle throttle) throws InterruptedException {
        long startCount = replacementCount.get();
        try {
            checkStatement(RangeFile.readBack(locateFile(custody), throttle), custody);
            return true;
        } catch (IOException | FormatException e) {
            if (replacementCount.get() != startCount) {
                return scrub(custody, throttle);
            }
            reportDamage(custody, e);
            return false;
        }
    }

    /** Returns the pending file, or null if it is absent or damaged. */
    @Nullable
    RangeFile readPending() throws IOException, InterruptedException {
        RangeFile file;
        try {
            file = RangeFile.readBack(
                    new RangeLocation.Local(layout.getPendingFile()), new Pacer(READ_BACK_BYTES_PER_SECOND)::pace);
        } catch (IOException | FormatException e) {
            if (Disk.isOutage(e)) {
                throw e;
            }
            return null;
        }
        // A killed process may have left its name unsynced.
        disk.syncDirectory(layout.directory());
        return file;
    }

    /** Returns the statement of the last pending file, which may have been certified since, or null. */
    @Nullable
    Custody getPending() {
        RangeFile file = pending;
        return file == null ? null : file.getCustody();
    }

    void setPending(@Nullable RangeFile file) {
        pending = file;
    }

    Path prepareTemporaryFile() throws IOException {
        disk.createDirectories(layout.directory());
        return layout.getTemporaryFile();
    }

    /** Makes the temporary file that of range {@code number}. */
    void publishRestoredFile(long number) throws IOException {
        int step = isHeld(number) ? 1 : 0;
        replacementCount.addAndGet(step);
        publish(layout.getTemporaryFile(), layout.getRangeFile(number));
        replacementCount.addAndGet(step);
    }

    /** Durably renames a synced file. */
    void publish(Path source, Path target) throws IOException {
        disk.createDirectories(Objects.requireNonNull(target.getParent()));
        disk.publish(source, target);
        files = new LruCache<>(CACHED_FILE_COUNT);
    }

    private RangeLocation locateFile(Custody custody) {
        return RangeLocation.of(layout, fragmentStore, custody.range().number());
    }

    private RangeFile openFile(Custody custody) throws IOException {
        return checkStatement(RangeFile.open(locateFile(custody)), custody);
    }

    private RangeFile checkStatement(RangeFile file, Custody custody) {
        if (!file.getCustody().equals(custody) || fragments.isUnexpectedlyIncomplete(file)) {
            throw new FormatException("the file is not the fragment of member " + member + " of " + custody.range());
        }
        return file;
    }

    private HistoryUnavailableException reportDamage(Custody custody, Exception cause) {
        long number = custody.range().number();
        String description = "cannot read " + locateFile(custody) + ": " + cause;
        if (!Thread.currentThread().isInterrupted()
                && number >= expired.rangeCount()
                && !isLost(custody.range())
                && addSuspect(custody.range())
                && !Disk.isOutage(cause)) {
            onDamage.accept(description);
        }
        return HistoryUnavailableException.ofReadFailure(description, cause);
    }
}
