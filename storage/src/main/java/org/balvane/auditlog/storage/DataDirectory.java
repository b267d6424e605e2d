package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.ControlRecord;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.PendingConfiguration;
import org.balvane.auditlog.format.SignedConfiguration;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.Successors;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/** Operator actions on a data directory from another process. They are safe while its node runs. */
public final class DataDirectory {
    private final Disk disk;
    private final DataLayout layout;
    private final Origin origin;
    private final int member;

    private DataDirectory(Disk disk, DataLayout layout, Origin origin, int member) {
        this.disk = disk;
        this.member = member;
        this.layout = layout;
        this.origin = origin;
    }

    public static DataDirectory open(Path directory) throws IOException {
        return open(new Disk(), directory);
    }

    static DataDirectory open(Disk disk, Path directory) throws IOException {
        DataLayout layout = new DataLayout(directory);
        VoteSlot slot = VoteFile.read(layout.getVoteFile()).newest();
        if (slot == null) {
            throw new FileSystemException(
                    directory.toString(), null, "not a data directory: it has no valid vote file");
        }
        return new DataDirectory(disk, layout, slot.origin(), slot.member());
    }

    public int getMember() {
        return member;
    }

    /** Returns the archive to which the segment of {@code range} was pruned. */
    public String readArchiveLocation(SegmentRange range) {
        return layout.readArchiveLocation(range);
    }

    public Path getPath() {
        return layout.directory();
    }

    /** Returns the height up to which {@link #expire} has deleted the log. */
    public long readExpiredHeight() throws IOException {
        return layout.readExpiredHeight();
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Lists the sealed segments that are not pruned, by first height, the longest first. */
    public List<SegmentFile> listSealedSegments() throws IOException {
        Path directory = layout.getSegmentDirectory();
        List<SegmentFile> files =
                new ArrayList<>(Files.isDirectory(directory) ? SegmentFiles.list(directory) : List.of());
        files.sort(Comparator.comparingLong(SegmentFile::firstHeight)
                .thenComparingLong(file -> -Objects.requireNonNull(file.range()).lastHeight()));
        return files;
    }

    /** Returns the log before the open segment, whether or not this directory holds all of it. */
    public SegmentRange readSealedRange() throws IOException {
        Snapshot end = readSealedEnd();
        return end == null
                ? SegmentRange.EMPTY
                : new SegmentRange(1, end.header().height(), 0, end.header().treeSize());
    }

    /** Returns the state before the open segment, or null for genesis. An epoch's end starts a segment, so it has the node's newest configuration. */
    public @Nullable Snapshot readSealedEnd() throws IOException {
        for (Path openSegment : layout.listOpenSegments().values()) {
            try {
                return SegmentStart.read(openSegment).snapshot();
            } catch (NoSuchFileException e) {
                if (Files.exists(openSegment, LinkOption.NOFOLLOW_LINKS)) {
                    throw e;
                }
                // The node has sealed it since the listing.
                return readSealedEnd();
            }
        }
        return null;
    }

    public List<SegmentRange> listPruned() throws IOException {
        return SegmentFiles.listPruned(layout.directory());
    }

    /** Returns the successors of genesis that the node has activated. */
    public Successors readSuccessors() throws IOException {
        List<SegmentFile> files = listSealedSegments();
        Snapshot newest = readSealedEnd();
        // A node that lost its open segment may have restarted below its sealed ones.
        if (!files.isEmpty()
                && files.getLast().firstHeight()
                        > (newest == null ? 0 : newest.header().height())) {
            newest = SegmentStart.read(files.getLast().path()).snapshot();
        }
        return newest == null ? Successors.EMPTY : newest.configurations();
    }

    /** Returns the header of a sealed segment's last block. A segment that was copied in has no index yet, and never gets one if another contains it. */
    public BlockHeader readLastHeader(SegmentRange range) throws IOException {
        BlockHeader header = findLastHeader(range);
        return header != null ? header : deriveIndex(range).end().header();
    }

    /** Like {@link #readLastHeader}, but returns null if the index is missing or damaged. */
    public @Nullable BlockHeader findLastHeader(SegmentRange range) {
        try {
            return IndexFile.open(layout.getIndex(range), origin, range).end().header();
        } catch (IndexFile.DamagedIndexException _) {
            return null;
        }
    }

    /** Asks the node to seal every entry that it has committed. Returns false if it does not within {@code timeout}. */
    public boolean sealEntries(Duration timeout) throws IOException, InterruptedException {
        Map.Entry<Long, Path> newest = layout.listOpenSegments().lastEntry();
        if (newest == null) {
            return true;
        }
        // An archive must hold a segment even of an empty log: an audit cannot tell an absent shard from a hidden one.
        boolean mustSeal = newest.getKey() == 0 || holdsEntries(newest.getKey(), newest.getValue());
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        if (mustSeal && !requestSeal()) {
            return false;
        }
        while (!layout.listOpenSegments().headMap(newest.getKey(), mustSeal).isEmpty()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                // Otherwise the node deletes the request, which may be that of a concurrent run.
                disk.delete(layout.getSealRequestFile());
                return false;
            }
            Thread.sleep(50);
        }
        return true;
    }

    /** Prunes a segment whose archived copy is identical. */
    public void prune(SegmentRange range, String archiveLocation) throws IOException {
        prune(range, layout.getSegment(range), archiveLocation);
    }

    /**
     * Deletes a sealed segment. Its index stays, from which proofs are built, and so do its signed headers.
     *
     * @param copy a local file with the archived content, which the caller has verified
     * @param archiveLocation recorded for the operator
     */
    public void prune(SegmentRange range, Path copy, String archiveLocation) throws IOException {
        Map<Path, Bytes> records = new LinkedHashMap<>();
        if (!IndexFile.isIntact(layout.getIndex(range), origin, range)) {
            records.put(layout.getIndex(range), Bytes.wrap(SegmentFiles.buildIndex(copy, range)));
        }
        records.put(layout.getPruneMarker(range), Bytes.fromUtf8("auditlog-pruned-v1 " + archiveLocation + "\n"));
        records.put(layout.getPrunedHeaders(range), PrunedHeaderFile.encodeHeaders(copy, range));
        deleteWithRecord(List.of(layout.getSegment(range)), () -> {
            for (Map.Entry<Path, Bytes> record : records.entrySet()) {
                writeFile(record.getKey(), record.getValue());
            }
        });
    }

    /** Deletes a segment that another one contains, whose archived copy the caller has verified. The node does not use it. */
    public void deleteContainedSegment(SegmentRange range) throws IOException {
        disk.delete(layout.getIndex(range));
        disk.delete(layout.getSegment(range));
    }

    private void writeFile(Path file, Bytes content) throws IOException {
        try (FileChannel channel = disk.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            disk.write(channel, content.asByteBuffer(), 0);
            disk.sync(channel);
        }
        disk.syncDirectory(Disk.getParent(file));
    }

    /** Keeps the record of {@code expiry}, and deletes the segments, indexes and prune markers that it covers. Returns the freed bytes. */
    public long expire(Expiry expiry) throws IOException, VerificationException {
        Map<Path, SegmentRange> files = new TreeMap<>();
        for (Path bucket : Disk.list(layout.getSegmentDirectory())) {
            for (Path file : Files.isDirectory(bucket) ? Disk.list(bucket) : List.<Path>of()) {
                SegmentRange range = SegmentRange.parse(file);
                if (range != null) {
                    files.put(file, range);
                }
            }
        }
        if (layout.readExpiredHeight() < expiry.header().height()) {
            checkHeader(expiry.header(), files.values());
        }
        files.values().removeIf(range -> !expiry.covers(range));
        long byteCount = 0;
        for (Path file : files.keySet()) {
            byteCount += Files.size(file);
        }
        deleteWithRecord(
                files.keySet(), () -> AtomicFiles.write(layout.getExpiryRecord(expiry.getRange()), expiry.text()));
        return byteCount;
    }

    /**
     * Deletes {@code files} after {@code writeRecord}, which keeps the node from fetching them again. If that fails, as on a full disk,
     * it is repeated after the deletion; a crash in between costs only such a fetch.
     */
    private void deleteWithRecord(Collection<Path> files, SegmentCatalog.Change writeRecord) throws IOException {
        boolean isWritten = tryWrite(writeRecord);
        for (Path file : files) {
            disk.delete(file);
        }
        if (!isWritten) {
            writeRecord.apply();
        }
    }

    /** Returns false if the disk is full or failing; the sealed segments can still be archived then. */
    private boolean requestSeal() throws AccessDeniedException {
        return tryWrite(() -> Files.write(layout.getSealRequestFile(), new byte[0]));
    }

    private static boolean tryWrite(SegmentCatalog.Change write) throws AccessDeniedException {
        try {
            write.apply();
            return true;
        } catch (AccessDeniedException e) {
            throw e;
        } catch (IOException _) {
            // Java reports ENOSPC only in a localized message.
            return false;
        }
    }

    /** Throws unless the sealed log has reached {@code header} and, if it holds that height, has that header. */
    private void checkHeader(BlockHeader header, Collection<SegmentRange> ranges)
            throws IOException, VerificationException {
        String problem = "the expiry record is not of this node's log: ";
        SegmentRange range = ranges.stream()
                .filter(candidate -> candidate.lastHeight() >= header.height())
                .findFirst()
                .orElseThrow(() ->
                        new VerificationException(problem + "no sealed segment reaches height " + header.height()));
        try {
            if (range.firstHeight() <= header.height()) {
                Path file = layout.getIndex(range);
                SegmentIndex index = IndexFile.isIntact(file, origin, range)
                        ? IndexFile.open(file, origin, range)
                        : deriveIndex(range);
                index.checkHeader(header.height(), header);
            }
        } catch (FormatException e) {
            throw new VerificationException(problem + e.getMessage(), e);
        } catch (IndexFile.DamagedIndexException e) {
            throw createIndexException(range);
        }
    }

    private SegmentIndex deriveIndex(SegmentRange range) throws IOException {
        try (ReadableFile input = ReadableFile.open(layout.getSegment(range))) {
            return new SegmentScan(input, Long.MAX_VALUE).buildSealedIndex(range);
        } catch (FormatException | NoSuchFileException _) {
            throw createIndexException(range);
        }
    }

    private boolean holdsEntries(long startHeight, Path openSegment) throws IOException {
        try (ReadableFile input = ReadableFile.open(openSegment)) {
            long syncedLength = VoteFile.read(layout.getVoteFile()).getSyncedLength(startHeight, openSegment);
            SegmentScan scan = new SegmentScan(input, Long.MAX_VALUE);
            CertifiedHeader end = scan.readCheckpoint(scan.getCommittedHeight());
            // Damage hides the records after it.
            return scan.findDamage(syncedLength) != null
                    || (end != null
                            && end.header().treeSize()
                                    > scan.getStart().getFrontier().size())
                    || holdsConfiguration(new SegmentFile(openSegment, startHeight + 1, null, syncedLength));
        } catch (NoSuchFileException | FormatException | DamagedSegmentException e) {
            // The node is sealing it, or will find the damage when it does.
            return true;
        }
    }

    /** {@code expire} and audits take the retention policy from the archive, so an idle shard's configuration must reach it too. */
    private static boolean holdsConfiguration(SegmentFile file) throws IOException, DamagedSegmentException {
        List<ControlRecord> configurations = new ArrayList<>();
        Consumer<Block> addConfigurations = block -> block.payload().records().stream()
                .filter(record -> record instanceof SignedConfiguration || record instanceof PendingConfiguration)
                .forEach(configurations::add);
        try (SegmentReader reader = SegmentReader.open(file)) {
            for (StoredBlock stored = reader.readNext(); stored != null; stored = reader.readNext()) {
                addConfigurations.accept(stored.getBlock());
            }
            // A node stores only some of the checkpoints that add no entries.
            reader.readUncommittedBlocks(addConfigurations);
        }
        return !configurations.isEmpty();
    }

    private static IOException createIndexException(SegmentRange range) {
        return new IOException("the index of " + range + " is damaged; retry once the node has rebuilt it");
    }
}
