package org.balvane.auditlog.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The bookkeeping of the open segment, ahead of its file: offsets are assigned when a record is queued. Not
 * thread-safe.
 */
final class OpenSegment {
    private final SegmentStart start;
    private final IndexBuilder indexBuilder;

    /** The blocks above the checkpoint that descend from it, parents first. */
    private final LinkedHashMap<Hash, PendingBlock> pendingBlocks = new LinkedHashMap<>();

    private long length;
    private @Nullable SegmentIndex index;

    record PendingBlock(Block block, long offset, long endOffset) {}

    /** {@code indexBuilder} holds the blocks up to {@code checkpoint}, which is null at genesis. */
    OpenSegment(SegmentStart start, IndexBuilder indexBuilder, @Nullable CertifiedHeader checkpoint, long length) {
        this.start = start;
        this.indexBuilder = indexBuilder;
        this.length = length;
        index = checkpoint == null ? null : indexBuilder.build(checkpoint);
    }

    SegmentStart getStart() {
        return start;
    }

    @Nullable
    SegmentIndex getIndex() {
        return index;
    }

    long getCommittedHeight() {
        return index == null ? 0 : index.end().header().height();
    }

    long getLength() {
        return length;
    }

    /** Returns the length that the segment would have if it were sealed now, without its last checkpoint. */
    long getCommittedLength() {
        return index == null ? 0 : index.blocksEndOffset();
    }

    int getEntryCount() {
        return indexBuilder.getEntryCount();
    }

    boolean hasPending(Hash hash) {
        return pendingBlocks.containsKey(hash);
    }

    /** Accounts for a record at the end of the file and returns its offset. */
    long allocate(DiskRecord record) {
        length += record.getLength();
        return length - record.getLength();
    }

    void addPending(Hash hash, PendingBlock block) {
        pendingBlocks.put(hash, block);
    }

    /** Allocates the record of a new block. */
    DiskRecord addBlock(Hash hash, Block block) {
        DiskRecord record = BlockRecord.encode(block);
        addPending(hash, new PendingBlock(block, allocate(record), length));
        return record;
    }

    /** Allocates the CHECKPOINT record of the newest commit. */
    DiskRecord addCheckpoint(CertifiedHeader certified) {
        DiskRecord record = DiskRecord.of(DiskRecord.Type.CHECKPOINT, certified);
        indexBuilder.addCheckpoint(certified.header().height(), allocate(record));
        return record;
    }

    /** Commits the pending block of {@code certified} and its pending ancestors, which it returns in order. */
    List<Block> commit(CertifiedHeader certified) {
        Hash lastHash = certified.header().computeHash();
        Deque<Map.Entry<Hash, PendingBlock>> chain = new ArrayDeque<>();
        Hash hash = lastHash;
        for (long height = certified.header().height(); height > getCommittedHeight(); height--) {
            PendingBlock pending = pendingBlocks.get(hash);
            if (pending == null) {
                throw new IllegalArgumentException(
                        "the block at height " + height + " is committed but was not written");
            }
            chain.addFirst(Map.entry(hash, pending));
            hash = pending.block().header().parentHash();
        }
        List<Block> blocks = new ArrayList<>();
        for (Map.Entry<Hash, PendingBlock> entry : chain) {
            PendingBlock pending = entry.getValue();
            indexBuilder.addBlock(pending.block(), entry.getKey(), pending.offset(), pending.endOffset());
            blocks.add(pending.block());
        }
        index = indexBuilder.build(certified);
        retainDescendants(lastHash);
        return blocks;
    }

    /** Forgets the pending blocks that do not descend from {@code ancestor}, and returns the others. */
    Map<Hash, PendingBlock> retainDescendants(Hash ancestor) {
        Set<Hash> retained = new HashSet<>(List.of(ancestor));
        for (Iterator<Map.Entry<Hash, PendingBlock>> entries =
                        pendingBlocks.entrySet().iterator();
                entries.hasNext(); ) {
            Map.Entry<Hash, PendingBlock> entry = entries.next();
            if (retained.contains(entry.getValue().block().header().parentHash())) {
                retained.add(entry.getKey());
            } else {
                entries.remove();
            }
        }
        return pendingBlocks;
    }
}
