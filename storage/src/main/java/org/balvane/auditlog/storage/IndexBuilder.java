package org.balvane.auditlog.storage;

import java.util.List;
import java.util.Map;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/** Builds a segment's index in memory from its committed blocks. Not thread-safe, but its results are. */
final class IndexBuilder {
    private final @Nullable CertifiedHeader start;
    private final MerkleFrontier startFrontier;
    private final GrowingLongList blocks = new GrowingLongList();
    private final GrowingLongList checkpoints = new GrowingLongList();
    private final GrowingLongList leaves = new GrowingLongList();
    private final GrowingLongList nodes = new GrowingLongList();
    private final GrowingLongList bundles = new GrowingLongList();
    private final GrowingLongList producers = new GrowingLongList();
    private final GrowingLongList keys = new GrowingLongList();
    private final Map<IndexTable, GrowingLongList> tables = Map.of(
            IndexTable.BLOCKS, blocks,
            IndexTable.CHECKPOINTS, checkpoints,
            IndexTable.LEAVES, leaves,
            IndexTable.NODES, nodes,
            IndexTable.BUNDLES, bundles,
            IndexTable.PRODUCERS, producers,
            IndexTable.KEYS, keys);
    private MerkleFrontier frontier;
    private long blocksEndOffset;

    IndexBuilder(SegmentStart start) {
        this.start = start.getCheckpoint();
        startFrontier = start.getFrontier();
        frontier = startFrontier;
    }

    int getEntryCount() {
        return keys.getAddedCount();
    }

    Hash computeRoot() {
        return frontier.computeRoot();
    }

    void addBlock(Block block, Hash headerHash, long offset, long endOffset) {
        blocksEndOffset = endOffset;
        blocks.add(offset);
        blocks.add(headerHash.word0());
        blocks.add(block.header().treeSize());
        blocks.add(block.header().summary().timeMillis());
        for (Bundle bundle : block.payload().bundles()) {
            producers.add(IndexTable.createPosting(bundle.getProducer().encode(), producers.getAddedCount()));
            bundles.add(bundle.getProducer().toLong());
            bundles.add(bundle.getFirstSequence());
            bundles.add(startFrontier.size() + keys.getAddedCount());
            bundles.add(bundle.getEntries().size());
            for (Bytes key : bundle.listKeys()) {
                keys.add(IndexTable.createPosting(key, keys.getAddedCount()));
            }
            Bytes leafHashes = bundle.getLeafHashes();
            for (int position = 0; position < leafHashes.length(); position += Hash.LENGTH) {
                leaves.add(Hash.readFrom(leafHashes.array(), leafHashes.offset() + position));
            }
        }
        MerkleFrontier.Extension extension =
                Bundle.extendTree(frontier, block.payload().bundles());
        extension.completedRoots().forEach(nodes::add);
        frontier = extension.end();
    }

    void addCheckpoint(long height, long offset) {
        checkpoints.add(height);
        checkpoints.add(offset);
    }

    /** Returns the index up to {@code end}, which certifies the last added block. */
    SegmentIndex build(CertifiedHeader end) {
        // A table that rows refer to is published before the table that holds those rows.
        List.of(blocks, leaves, nodes, bundles, checkpoints, producers, keys).forEach(GrowingLongList::publish);
        return new SegmentIndex(start, startFrontier, end, blocksEndOffset, tables, false);
    }
}
