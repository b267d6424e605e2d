package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.json.AtomicFiles;

/** Operator actions on a data directory from another process. They are safe while its node runs. */
public final class DataDirectory {
    private final Disk disk = new Disk();
    private final DataLayout layout;
    private final Origin origin;
    private final int member;

    private DataDirectory(DataLayout layout, Origin origin, int member) {
        this.member = member;
        this.layout = layout;
        this.origin = origin;
    }

    public static DataDirectory open(Path directory) throws IOException {
        DataLayout layout = new DataLayout(directory);
        VoteSlot slot = VoteFile.read(layout.getVoteFile()).newest();
        if (slot == null) {
            throw new FileSystemException(
                    directory.toString(), null, "not a data directory: it has no valid vote file");
        }
        return new DataDirectory(layout, slot.origin(), slot.member());
    }

    public int getMember() {
        return member;
    }

    public Origin getOrigin() {
        return origin;
    }

    /** Lists the sealed segments that are not pruned, by first height. */
    public List<SegmentFile> listSealedSegments() throws IOException {
        Path directory = layout.getSegmentDirectory();
        return Files.isDirectory(directory) ? SegmentFiles.list(directory) : List.of();
    }

    /** Returns the log before the open segment, whether or not this directory holds all of it. */
    public SegmentRange readSealedRange() throws IOException {
        for (Path openSegment : layout.listOpenSegments().values()) {
            try {
                SegmentStart start = SegmentStart.read(openSegment);
                return new SegmentRange(
                        1, start.getHeight(), 0, start.getFrontier().size());
            } catch (NoSuchFileException _) {
                // The node has sealed it, so a later listing of the sealed segments has it.
            }
        }
        return SegmentRange.EMPTY;
    }

    /** Returns the header of a sealed segment's last block, from its index. */
    public BlockHeader readLastHeader(SegmentRange range) throws IOException {
        try {
            return IndexFile.open(layout.getIndex(range), origin, range).end().header();
        } catch (IndexFile.DamagedIndexException e) {
            throw createIndexException(range);
        }
    }

    /** Asks the node to seal every entry that it has committed. Returns false if it does not within {@code timeout}. */
    public boolean sealEntries(Duration timeout) throws IOException, InterruptedException {
        Map.Entry<Long, Path> newest = layout.listOpenSegments().lastEntry();
        if (newest == null) {
            return true;
        }
        // An archive must hold a segment even of an empty log: an audit cannot tell an absent shard from a hidden one.
        boolean mustSeal = newest.getKey() == 0 || holdsEntries(newest.getValue());
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            if (mustSeal) {
                Files.write(layout.getSealRequestFile(), new byte[0]);
            }
            while (!layout.listOpenSegments().headMap(newest.getKey(), mustSeal).isEmpty()) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    return false;
                }
                Thread.sleep(50);
            }
            return true;
        } finally {
            disk.delete(layout.getSealRequestFile());
        }
    }

    /**
     * Deletes a sealed segment and keeps its index, from which proofs are built. The caller has verified a copy.
     *
     * @param archiveLocation recorded for the operator
     */
    public void prune(SegmentRange range, String archiveLocation) throws IOException {
        if (!IndexFile.isIntact(layout.getIndex(range), origin, range)) {
            throw createIndexException(range);
        }
        Path marker = layout.getPruneMarker(range);
        try (FileChannel channel = disk.open(
                marker, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            disk.write(
                    channel,
                    Bytes.fromUtf8("auditlog-pruned-v1 " + archiveLocation + "\n")
                            .asByteBuffer(),
                    0);
            disk.sync(channel);
        }
        disk.syncDirectory(Disk.getParent(marker));
        disk.delete(layout.getSegment(range));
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
            AtomicFiles.write(layout.getExpiryRecord(expiry.getRange()), expiry.text());
        }
        long byteCount = 0;
        for (Map.Entry<Path, SegmentRange> file : files.entrySet()) {
            if (expiry.covers(file.getValue())) {
                byteCount += Files.size(file.getKey());
                disk.delete(file.getKey());
            }
        }
        return byteCount;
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
                IndexFile.open(layout.getIndex(range), origin, range).checkHeader(header.height(), header);
            }
        } catch (FormatException e) {
            throw new VerificationException(problem + e.getMessage(), e);
        } catch (IndexFile.DamagedIndexException e) {
            throw createIndexException(range);
        }
    }

    private static boolean holdsEntries(Path openSegment) throws IOException {
        try (ReadableFile input = ReadableFile.open(openSegment)) {
            SegmentScan scan = new SegmentScan(input, Long.MAX_VALUE);
            CertifiedHeader end = scan.readCheckpoint(scan.getCommittedHeight());
            return end != null
                    && end.header().treeSize() > scan.getStart().getFrontier().size();
        } catch (NoSuchFileException | FormatException e) {
            // The node is sealing it, or will find the damage when it does.
            return true;
        }
    }

    private static IOException createIndexException(SegmentRange range) {
        return new IOException("the index of " + range + " is damaged; retry once the node has rebuilt it");
    }
}
