package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The blocks up to one checkpoint that this node holds outside its readable log: in retained files and in damaged ones.
 * The caller verifies them as it does a peer's.
 */
public final class LocalBlockSource {
    private final Map<Hash, SalvageScan.BlockLocation> blocksByHash = new LinkedHashMap<>();
    private final Map<Hash, Map.Entry<Path, DiskRecord.Frame>> checkpoints = new HashMap<>();
    /** The block of each height that is most likely the committed one. */
    private final Map<Long, SalvageScan.BlockLocation> chain = new HashMap<>();

    private final Set<Long> certifiedHeights;
    private final List<HistoryMaintenance.Bounds> bounds = new ArrayList<>();

    LocalBlockSource(List<SalvageScan> scans, CertifiedHeader last) {
        Hash lastHash = last.header().computeHash();
        for (SalvageScan scan : scans) {
            SegmentStart start = scan.findStart();
            for (SalvageScan.BlockLocation block : scan.getBlocks()) {
                if (block.height() > last.header().height()) {
                    continue;
                }
                blocksByHash.put(block.hash(), block);
                DiskRecord.Frame checkpoint = scan.findCheckpoint(block.hash());
                if (checkpoint != null) {
                    checkpoints.put(block.hash(), Map.entry(block.file(), checkpoint));
                }
                if (start != null && block.hash().equals(lastHash)) {
                    bounds.add(new HistoryMaintenance.Bounds(start.snapshot(), last));
                }
            }
        }
        selectAncestors(lastHash);
        checkpoints.keySet().forEach(this::selectAncestors);
        certifiedHeights = Set.copyOf(chain.keySet());
        // Where damage hides the path from a checkpoint, a later block has superseded the forks before it.
        List.copyOf(blocksByHash.keySet()).reversed().forEach(this::selectAncestors);
    }

    /** Returns the bounds from the start of each file that holds the last block. The starts are unverified. */
    public List<HistoryMaintenance.Bounds> listBounds() {
        return bounds;
    }

    /** Returns whether the blocks from {@code height} to a checkpoint are all present. */
    public boolean reachesCheckpoint(long height) {
        return certifiedHeights.contains(height);
    }

    /** Returns null if there is no readable block at {@code height}. */
    public @Nullable Block readBlock(long height) {
        SalvageScan.BlockLocation block = chain.get(height);
        return block == null ? null : readRecord(block.file(), block.frame(), BlockRecord::decode);
    }

    /** Returns null if the block at {@code height} has no readable checkpoint. */
    public @Nullable CertifiedHeader readCheckpoint(long height) {
        SalvageScan.BlockLocation block = chain.get(height);
        Map.Entry<Path, DiskRecord.Frame> record = block == null ? null : checkpoints.get(block.hash());
        return record == null ? null : readRecord(record.getKey(), record.getValue(), CertifiedHeader::readFrom);
    }

    private void selectAncestors(Hash hash) {
        SalvageScan.BlockLocation block = blocksByHash.get(hash);
        while (block != null && chain.putIfAbsent(block.height(), block) == null) {
            block = blocksByHash.get(block.parentHash());
        }
    }

    private static <T> @Nullable T readRecord(Path file, DiskRecord.Frame frame, Function<Decoder, T> reader) {
        try (ReadableFile input = ReadableFile.open(file)) {
            return frame.decodeBody(input, frame.type(), reader);
        } catch (IOException | FormatException _) {
            return null;
        }
    }
}
