package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** The intact records of a segment file. Unlike {@link SegmentScan}, it continues after damage. Nothing in it is verified. */
final class SalvageScan {
    private static final int SEARCH_WINDOW_BYTES = 64 * 1024;

    record BlockLocation(Path file, DiskRecord.Frame frame, long height, Hash hash, Hash parentHash) {}

    private final List<BlockLocation> blocks = new ArrayList<>();
    /** The CHECKPOINT records, by the hash of their header. */
    private final Map<Hash, DiskRecord.Frame> checkpoints = new HashMap<>();

    private final boolean hasUnreadablePages;
    private @Nullable SegmentStart start;
    private @Nullable Snapshot lastSnapshot;

    SalvageScan(Disk disk, Path file) throws IOException {
        try (ZeroFillingFile input = disk.openZeroFilling(file)) {
            for (DiskRecord.Frame frame = findFrame(input, 0);
                    frame != null;
                    frame = findFrame(input, frame.getEndOffset())) {
                try {
                    addRecord(file, input, frame);
                } catch (FormatException _) {
                    // The body is damaged, and the frame locates the next record.
                }
            }
            hasUnreadablePages = input.hasUnreadablePages();
        }
    }

    /** Returns the blocks in file order. */
    List<BlockLocation> getBlocks() {
        return blocks;
    }

    DiskRecord.@Nullable Frame findCheckpoint(Hash hash) {
        return checkpoints.get(hash);
    }

    @Nullable
    SegmentStart findStart() {
        return start;
    }

    @Nullable
    Snapshot findLastSnapshot() {
        return lastSnapshot;
    }

    boolean hasUnreadablePages() {
        return hasUnreadablePages;
    }

    private void addRecord(Path file, ReadableFile input, DiskRecord.Frame frame) throws IOException {
        if (frame.type() == DiskRecord.Type.BLOCK) {
            frame.readBody(input);
            BlockHeader header = BlockRecord.readHeader(input, frame);
            blocks.add(new BlockLocation(file, frame, header.height(), header.computeHash(), header.parentHash()));
        } else if (frame.type() == DiskRecord.Type.CHECKPOINT) {
            CertifiedHeader certified = frame.decodeBody(input, frame.type(), CertifiedHeader::readFrom);
            checkpoints.put(certified.header().computeHash(), frame);
        } else if (frame.type() == DiskRecord.Type.SNAPSHOT) {
            lastSnapshot = frame.decodeBody(input, frame.type(), Snapshot::readFrom);
        } else if (frame.offset() == 0) {
            start = SegmentStart.read(input);
        }
    }

    /** Returns the first valid frame at or after {@code minOffset}. */
    private static DiskRecord.@Nullable Frame findFrame(ReadableFile input, long minOffset) throws IOException {
        long size = input.getSize();
        int windowBytes = DiskRecord.FRAME_BYTES;
        for (long offset = minOffset; offset + DiskRecord.FRAME_BYTES <= size; windowBytes = SEARCH_WINDOW_BYTES) {
            Bytes window = input.read(offset, (int) Math.min(windowBytes, size - offset));
            for (int index = 0; index + DiskRecord.FRAME_BYTES <= window.length(); index++, offset++) {
                if (window.array()[window.offset() + index] == DiskRecord.FORMAT_VERSION
                        && DiskRecord.Frame.hasValidChecksum(window.slice(index, DiskRecord.FRAME_BYTES))) {
                    try {
                        return DiskRecord.Frame.read(input, offset);
                    } catch (FormatException _) {
                        // The record is torn, or these are bytes of an entry.
                    }
                }
            }
        }
        return null;
    }
}
