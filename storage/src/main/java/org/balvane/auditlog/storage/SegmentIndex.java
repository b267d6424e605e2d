package org.balvane.auditlog.storage;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.jspecify.annotations.Nullable;

/**
 * Queries over the index tables of one segment, as of the checkpoint {@code end}. Immutable: the tables of an open
 * segment grow, but rows after {@code end} are ignored.
 *
 * @param start the checkpoint before the first block, or null for genesis
 * @param blocksEndOffset the end of the last block's record; sealing may remove everything after it
 * @param sorted whether the postings are sorted
 */
public record SegmentIndex(
        @Nullable CertifiedHeader start,
        MerkleFrontier startFrontier,
        CertifiedHeader end,
        long blocksEndOffset,
        Map<IndexTable, ? extends LongList> tables,
        boolean sorted) {
    /** Lower subtrees are recomputed from their leaves, which takes at most 7 hashes and saves 30 bytes per entry. */
    private static final int MIN_NODE_LEVEL = MerkleFrontier.MIN_LISTED_LEVEL;

    /** A run of one producer's entries. */
    record BundleRow(long firstSequence, long firstIndex, long entryCount) {}

    SegmentRange getRange() {
        return new SegmentRange(
                getFirstHeight(),
                end.header().height(),
                startFrontier.size(),
                end.header().treeSize());
    }

    long getBlockOffset(long height) {
        return getTable(IndexTable.BLOCKS).get(4 * (int) (height - getFirstHeight()));
    }

    /** Throws {@link FormatException} unless {@code header} is that of the committed block at {@code height}. */
    public void checkHeader(long height, BlockHeader header) {
        if (getTable(IndexTable.BLOCKS).get(4 * (int) (height - getFirstHeight()) + 1)
                != header.computeHash().word0()) {
            throw new FormatException("the block at height " + height + " does not match the index");
        }
    }

    long findHeightOfLeaf(long index) {
        return getFirstHeight() + findFirstBlockRow(2, index + 1);
    }

    /** Returns the number of leaves before the first block whose log time is at least {@code timeMillis}. */
    long findFirstIndexAt(long timeMillis) {
        int row = findFirstBlockRow(3, timeMillis);
        return row == 0 ? startFrontier.size() : getTable(IndexTable.BLOCKS).get(4 * (row - 1) + 2);
    }

    /** Returns the height of the first block whose log time is at least {@code timeMillis}. */
    long findFirstHeightAt(long timeMillis) {
        return getRange().firstHeight() + findFirstBlockRow(3, timeMillis);
    }

    /** Returns the offset of the first CHECKPOINT record at or above {@code height}, or empty if that is {@link #end}. */
    OptionalLong findCheckpointOffset(long height) {
        LongList table = getTable(IndexTable.CHECKPOINTS);
        int rowCount = table.size() / 2;
        int row = LongList.findFirstRow(rowCount, i -> table.get(2 * i) >= height);
        return row < rowCount && table.get(2 * row + 1) < blocksEndOffset
                ? OptionalLong.of(table.get(2 * row + 1))
                : OptionalLong.empty();
    }

    /** Returns the root of a subtree that ends in this segment or is part of its start frontier. */
    Optional<Hash> findSubtreeRoot(int level, long index) {
        return new StoredSubtrees(
                        startFrontier,
                        end.header().treeSize(),
                        MIN_NODE_LEVEL,
                        getTable(IndexTable.LEAVES)::getHash,
                        getTable(IndexTable.NODES)::getHash)
                .findRoot(level, index);
    }

    /** Returns the bundles of {@code producer} in log order. */
    List<BundleRow> findBundles(ProducerId producer) {
        LongList table = getTable(IndexTable.BUNDLES);
        return findRows(IndexTable.PRODUCERS, producer.encode())
                .filter(row -> table.get(4 * row) == producer.toLong())
                .mapToObj(row -> new BundleRow(table.get(4 * row + 1), table.get(4 * row + 2), table.get(4 * row + 3)))
                .filter(bundle -> bundle.firstIndex() < end.header().treeSize())
                .toList();
    }

    /** Returns, in order, the leaves whose routing key has the checksum of {@code key}. */
    public LongStream findKeyCandidates(Bytes key) {
        return findRows(IndexTable.KEYS, key)
                .mapToLong(row -> startFrontier.size() + row)
                .filter(index -> index < end.header().treeSize());
    }

    /** Returns the producer of the leaf at {@code index}, which must be in this segment. */
    ProducerId findProducer(long index) {
        LongList table = getTable(IndexTable.BUNDLES);
        int nextRow = LongList.findFirstRow(table.size() / 4, row -> table.get(4 * row + 2) > index);
        return ProducerId.fromLong(table.get(4 * (nextRow - 1)));
    }

    LongList getTable(IndexTable table) {
        return Objects.requireNonNull(tables.get(table));
    }

    private long getFirstHeight() {
        return start == null ? 1 : start.header().height() + 1;
    }

    private int findFirstBlockRow(int column, long minimum) {
        LongList table = getTable(IndexTable.BLOCKS);
        int rowCount = (int) (end.header().height() - getFirstHeight() + 1);
        return LongList.findFirstRow(rowCount, row -> table.get(4 * row + column) >= minimum);
    }

    private IntStream findRows(IndexTable name, Bytes term) {
        LongList table = getTable(name);
        long checksum = IndexTable.createPosting(term, 0) >> 32;
        int size = table.size();
        int first = sorted ? LongList.findFirstRow(size, row -> table.get(row) >> 32 >= checksum) : 0;
        int last = sorted ? LongList.findFirstRow(size, row -> table.get(row) >> 32 > checksum) : size;
        return IntStream.range(first, last)
                .filter(row -> table.get(row) >> 32 == checksum)
                .map(row -> (int) table.get(row));
    }
}
