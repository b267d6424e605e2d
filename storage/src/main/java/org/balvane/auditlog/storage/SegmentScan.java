package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * The records of a segment file up to the first invalid one, and which of its blocks are committed. Blocks appear
 * parents first, but forks may interleave, so the committed ones are found backwards from each checkpoint.
 */
final class SegmentScan {
    record BlockLocation(DiskRecord.Frame frame, long height, Hash hash, Hash parentHash) {}

    private final ReadableFile input;
    private final SegmentStart start;
    private final List<BlockLocation> blocks = new ArrayList<>();
    private final Map<Hash, BlockLocation> blocksByHash = new HashMap<>();
    private final Map<Long, BlockLocation> committedBlocks = new HashMap<>();
    private final NavigableMap<Long, DiskRecord.Frame> checkpoints = new TreeMap<>();
    private final NavigableMap<Long, DiskRecord.Frame> snapshots = new TreeMap<>();
    private long validLength;
    private @Nullable String problem;

    /**
     * Throws {@link FormatException} only if the START record is invalid.
     *
     * @param checkedOffset the checksums of blocks before this offset are left to the caller
     */
    SegmentScan(ReadableFile input, long checkedOffset) throws IOException {
        this.input = input;
        start = SegmentStart.read(input);
        validLength = DiskRecord.Frame.read(input, 0).getEndOffset();
        try {
            for (long size = input.getSize(); validLength < size; ) {
                DiskRecord.Frame frame = DiskRecord.Frame.read(input, validLength);
                addRecord(frame, validLength >= checkedOffset);
                validLength = frame.getEndOffset();
            }
        } catch (FormatException e) {
            problem = e.getMessage();
        }
    }

    SegmentStart getStart() {
        return start;
    }

    long getValidLength() {
        return validLength;
    }

    /** Describes the damage to the first {@code syncedLength} bytes, or returns null if they hold only valid records. */
    @Nullable
    String findDamage(long syncedLength) {
        if (validLength >= syncedLength) {
            return null;
        }
        return problem != null ? problem : "the file ends at offset " + validLength + "; expected " + syncedLength;
    }

    /** Returns all blocks, committed or not, in file order. */
    List<BlockLocation> getBlocks() {
        return blocks;
    }

    @Nullable
    BlockLocation findCommittedBlock(long height) {
        return committedBlocks.get(height);
    }

    /** Returns the CHECKPOINT records by height. */
    NavigableMap<Long, DiskRecord.Frame> getCheckpoints() {
        return checkpoints;
    }

    /** Returns the height up to which every block is present and committed. */
    long getCommittedHeight() {
        long height = start.getHeight();
        while (committedBlocks.containsKey(height + 1)) {
            height++;
        }
        return height;
    }

    Block readBlock(BlockLocation location) throws IOException {
        return location.frame().decodeBody(input, DiskRecord.Type.BLOCK, BlockRecord::decode);
    }

    @Nullable
    CertifiedHeader readCheckpoint(long height) throws IOException {
        DiskRecord.Frame frame = checkpoints.get(height);
        return frame == null ? null : frame.decodeBody(input, DiskRecord.Type.CHECKPOINT, CertifiedHeader::readFrom);
    }

    /** Returns the newest snapshot at or below {@code height}, or null for genesis. */
    @Nullable
    Snapshot readSnapshot(long height) throws IOException {
        Map.Entry<Long, DiskRecord.Frame> entry = snapshots.floorEntry(height);
        return entry == null
                ? start.snapshot()
                : entry.getValue().decodeBody(input, DiskRecord.Type.SNAPSHOT, Snapshot::readFrom);
    }

    /** Marks the block of {@code header} and its ancestors as committed, as far as they are present. */
    void markCommitted(BlockHeader header) {
        BlockLocation block = blocksByHash.get(header.computeHash());
        while (block != null && committedBlocks.putIfAbsent(block.height(), block) == null) {
            block = blocksByHash.get(block.parentHash());
        }
    }

    /** Reads the committed blocks up to {@code lastHeight} and indexes them. */
    IndexBuilder buildIndex(long lastHeight) throws IOException {
        IndexBuilder builder = new IndexBuilder(start);
        for (long height = start.getHeight() + 1; height <= lastHeight; height++) {
            BlockLocation location = findCommittedBlock(height);
            if (location == null) {
                throw new FormatException("the block at height " + height + " is missing");
            }
            Block block = readBlock(location);
            builder.addBlock(
                    block,
                    location.hash(),
                    location.frame().offset(),
                    location.frame().getEndOffset());
            if (height == lastHeight
                    && !builder.computeRoot().equals(block.header().summary().treeRoot())) {
                throw new FormatException("the entries do not match the tree root at height " + height);
            }
        }
        checkpoints.headMap(lastHeight, true).forEach((height, frame) -> builder.addCheckpoint(height, frame.offset()));
        return builder;
    }

    /** Indexes a sealed segment; throws {@link FormatException} unless it holds {@code range}. */
    SegmentIndex buildSealedIndex(SegmentRange range) throws IOException {
        CertifiedHeader end = readCheckpoint(range.lastHeight());
        if (end == null) {
            throw new FormatException("the checkpoint at height " + range.lastHeight() + " is missing");
        }
        SegmentIndex index = buildIndex(range.lastHeight()).build(end);
        if (!index.getRange().equals(range)) {
            throw new FormatException("the segment holds " + index.getRange() + "; expected " + range);
        }
        return index;
    }

    private void addRecord(DiskRecord.Frame frame, boolean checkBlock) throws IOException {
        switch (frame.type()) {
            case BLOCK -> {
                BlockHeader header = checkBlock
                        ? frame.decodeBody(input, frame.type(), BlockRecord::decode)
                                .header()
                        : BlockRecord.readHeader(input, frame);
                BlockLocation block =
                        new BlockLocation(frame, header.height(), header.computeHash(), header.parentHash());
                blocks.add(block);
                blocksByHash.putIfAbsent(block.hash(), block);
            }
            case CHECKPOINT -> {
                BlockHeader header = frame.decodeBody(input, frame.type(), CertifiedHeader::readFrom)
                        .header();
                checkpoints.put(header.height(), frame);
                markCommitted(header);
            }
            case SNAPSHOT ->
                snapshots.put(
                        frame.decodeBody(input, frame.type(), Snapshot::readFrom)
                                .header()
                                .height(),
                        frame);
            case START, INDEX, HEADERS ->
                throw new FormatException(
                        "the " + frame.type() + " record at offset " + frame.offset() + " is not allowed there");
        }
    }
}
