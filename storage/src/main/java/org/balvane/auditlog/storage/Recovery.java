package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** Brings a locked data directory to a consistent, synced state at start-up. It reads only the open segments, unless they are lost. */
final class Recovery {
    private final SegmentCatalog catalog;
    private final Disk disk;
    private final DataLayout layout;
    private final DamagedFiles damagedFiles;
    private final int member;
    private final StoreListener listener;
    private final DataGeneration generation;
    private boolean lostData;

    record Result(VoteSlot slot, OpenSegment segment, RecoveredState state) {}

    Recovery(SegmentCatalog catalog, int member, StoreListener listener, DataGeneration generation) {
        this.generation = generation;
        this.catalog = catalog;
        this.disk = catalog.getDisk();
        this.layout = catalog.getLayout();
        this.damagedFiles = new DamagedFiles(disk, layout);
        this.member = member;
        this.listener = listener;
    }

    Result recover() throws IOException {
        VoteFile.Content votes = VoteFile.read(disk, layout.getVoteFile());
        VoteSlot slot = checkIdentity(votes.newest());
        for (Path path : Disk.list(layout.getTemporaryDirectory())) {
            disk.delete(path);
        }
        if (votes.damaged()) {
            reportLoss(layout.getVoteFile() + " is damaged");
            damagedFiles.linkFile(layout.getVoteFile());
        }
        NavigableMap<Long, Path> openSegments = layout.listOpenSegments();
        NavigableMap<Long, SegmentStart> starts = new TreeMap<>();
        List<Path> unreadable = new ArrayList<>();
        for (Map.Entry<Long, Path> open : openSegments.entrySet()) {
            try (ReadableFile input = disk.openZeroFilling(open.getValue())) {
                SegmentStart start = SegmentStart.read(input);
                start.checkOrigin(open.getValue(), catalog.getOrigin());
                if (start.getHeight() != open.getKey()) {
                    throw new FormatException("its first height is " + (start.getHeight() + 1));
                }
                starts.put(open.getKey(), start);
            } catch (FormatException e) {
                reportLoss(open.getValue() + " is damaged: " + e.getMessage());
                unreadable.add(open.getValue());
            }
        }
        LogPosition synced = slot.syncedPosition();
        if (synced.offset() > 0 && openSegments.ceilingKey(synced.startHeight()) == null) {
            reportLoss(layout.getOpenSegment(synced.startHeight()) + " is missing");
        }
        lostData |= Disk.exists(layout.getRestoreRecord());
        if (generation.isOutdated() && slot.intact()) {
            reportLoss(layout.directory() + " is older than the directory that this node last voted from");
        }
        // A loss is recorded before its traces are removed, so that a crash during recovery cannot hide it.
        if (lostData) {
            slot = writeSlot(slot, synced);
            disk.delete(layout.getRestoreRecord());
        }
        if (generation.isOutdated()) {
            for (Path order : layout.listOperatorOrders()) {
                disk.delete(order);
            }
            generation.adoptRecord();
        }
        for (Path path : unreadable) {
            damagedFiles.moveFile(path);
        }
        if (starts.isEmpty()) {
            SegmentStart start = findNewestSealedStart();
            slot = writeSlot(slot, LogPosition.ZERO);
            votes = new VoteFile.Content(slot, false);
            LogWriter.createSegment(catalog, start.getHeight(), List.of(start.toRecord()))
                    .close();
            starts.put(start.getHeight(), start);
        }
        // The newest segment's name must be durable before its predecessor is cut.
        disk.syncDirectory(layout.directory());
        long startHeight = starts.firstKey();
        try {
            for (; startHeight < starts.lastKey(); startHeight = starts.higherKey(startHeight)) {
                finishSealing(startHeight, starts.higherEntry(startHeight).getValue());
            }
            return recoverTail(startHeight, votes, slot);
        } catch (FormatException e) {
            // Every checksum is valid and the content is not, so no part of the file can be trusted.
            Path path = layout.getOpenSegment(startHeight);
            reportLoss(path + " is inconsistent: " + e.getMessage());
            writeSlot(slot, LogPosition.ZERO);
            damagedFiles.moveFile(path);
            return recover();
        }
    }

    private VoteSlot checkIdentity(@Nullable VoteSlot slot) throws IOException {
        if (slot == null) {
            SegmentRange first = catalog.findSealedCeiling(1);
            if (first != null && !catalog.isPruned(first)) {
                Path path = layout.getSegment(first);
                try (ReadableFile input = disk.openZeroFilling(path)) {
                    SegmentStart.read(input).checkOrigin(path, catalog.getOrigin());
                } catch (FormatException | NoSuchFileException e) {
                    listener.onDamage("the segment of " + first + " is unreadable: " + e.getMessage());
                }
            }
            return new VoteSlot(catalog.getOrigin(), member, false, LogPosition.ZERO, Bytes.EMPTY);
        }
        if (!slot.origin().equals(catalog.getOrigin()) || slot.member() != member) {
            throw new FileSystemException(
                    layout.directory().toString(),
                    null,
                    "the data directory belongs to " + describe(slot.origin(), slot.member()) + "; expected "
                            + describe(catalog.getOrigin(), member));
        }
        return slot;
    }

    private static String describe(Origin origin, int member) {
        return "member " + member + " of shard " + origin.shard() + " of cluster " + origin.genesisHash();
    }

    /** Seals a segment whose successor was created before the crash. */
    private void finishSealing(long startHeight, SegmentStart successor) throws IOException {
        Path path = layout.getOpenSegment(startHeight);
        try (ReadableFile input = disk.openZeroFilling(path)) {
            SegmentScan scan = new SegmentScan(input, 0);
            CertifiedHeader end = Objects.requireNonNull(successor.getCheckpoint());
            scan.markCommitted(end.header());
            long keptLength = 0;
            if (scan.getCommittedHeight() != end.header().height()) {
                keptLength = scan.getValidLength();
                end = scan.readCheckpoint(scan.getCommittedHeight());
                if (scan.findDamage(input.getSize() - Disk.PAGE_BYTES + 1) != null) {
                    listener.onDamage(path + " is invalid from offset " + scan.getValidLength());
                    damagedFiles.moveTail(path, keptLength);
                }
            }
            catalog.seal(
                    scan.getStart(),
                    end == null ? null : scan.buildIndex(end.header().height()).build(end),
                    keptLength);
        }
    }

    private Result recoverTail(long startHeight, VoteFile.Content votes, VoteSlot slot) throws IOException {
        Path path = layout.getOpenSegment(startHeight);
        try (ZeroFillingFile input = disk.openZeroFilling(path);
                FileChannel channel = disk.open(path, StandardOpenOption.WRITE)) {
            SegmentScan scan = new SegmentScan(input, 0);
            String damage = input.hasUnreadablePages()
                    ? "the record at offset " + scan.getValidLength() + " has an unreadable sector"
                    : scan.findDamage(votes.getSyncedLength(startHeight, path));
            if (damage != null) {
                reportLoss(path + " is damaged: " + damage);
                writeSlot(slot, slot.syncedPosition());
                damagedFiles.moveTail(path, scan.getValidLength());
            }
            // A killed process may have left records that are readable but not yet durable.
            disk.sync(channel);
            VoteSlot newSlot = writeSlot(slot, new LogPosition(startHeight, scan.getValidLength()));
            disk.truncate(channel, scan.getValidLength());
            disk.sync(channel);
            return readTail(scan, newSlot);
        }
    }

    private static Result readTail(SegmentScan scan, VoteSlot slot) throws IOException {
        long committedHeight = scan.getCommittedHeight();
        CertifiedHeader checkpoint = committedHeight == scan.getStart().getHeight()
                ? scan.getStart().getCheckpoint()
                : scan.readCheckpoint(committedHeight);
        OpenSegment segment =
                new OpenSegment(scan.getStart(), scan.buildIndex(committedHeight), checkpoint, scan.getValidLength());
        Snapshot snapshot = scan.readSnapshot(committedHeight);
        long snapshotHeight = snapshot == null ? 0 : snapshot.header().height();
        Hash checkpointHash = checkpoint == null ? null : checkpoint.header().computeHash();
        List<Block> blocks = new ArrayList<>();
        for (SegmentScan.BlockLocation location : scan.getBlocks()) {
            if (location.height() <= committedHeight) {
                if (location.height() > snapshotHeight && location.equals(scan.findCommittedBlock(location.height()))) {
                    blocks.add(scan.readBlock(location));
                }
            } else if (!segment.hasPending(location.hash())
                    && (location.height() == 1
                            || location.parentHash().equals(checkpointHash)
                            || segment.hasPending(location.parentHash()))) {
                Block block = scan.readBlock(location);
                DiskRecord.Frame frame = location.frame();
                segment.addPending(
                        location.hash(), new OpenSegment.PendingBlock(block, frame.offset(), frame.getEndOffset()));
                blocks.add(block);
            }
        }
        return new Result(
                slot, segment, new RecoveredState(slot.intact(), slot.voteState(), snapshot, blocks, checkpoint));
    }

    private VoteSlot writeSlot(VoteSlot slot, LogPosition position) throws IOException {
        VoteSlot newSlot = new VoteSlot(slot.origin(), member, slot.intact() && !lostData, position, slot.voteState());
        VoteFile.create(disk, layout, newSlot);
        return newSlot;
    }

    private void reportLoss(String description) {
        lostData = true;
        listener.onDamage(description);
    }

    /** Returns the newest state that needs no open segment: the start of the last sealed one, or else genesis. */
    private SegmentStart findNewestSealedStart() throws IOException {
        SegmentRange last = catalog.findLastSealed();
        for (Path path : last == null ? List.<Path>of() : List.of(layout.getSegment(last), layout.getIndex(last))) {
            try (ReadableFile input = disk.openZeroFilling(path)) {
                SegmentStart start = SegmentStart.read(input);
                start.checkOrigin(path, catalog.getOrigin());
                return start;
            } catch (FormatException | NoSuchFileException _) {
                // It is pruned, or the scrubber will report it.
            }
        }
        return new SegmentStart(catalog.getOrigin(), null);
    }
}
