package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.SubtreeSource;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed log. Thread-safe. Methods may block on the disk, except for the newest blocks and their subtrees,
 * and throw {@link HistoryUnavailableException}.
 */
public final class LogHistory implements SubtreeSource {
    private static final int TARGET_RANGE_BLOCK_COUNT = 256;
    private static final int TARGET_RANGE_BYTES = 8 * 1024 * 1024;

    private final SegmentAccess segments;
    private final RecentBlocks recentBlocks;

    /** Roots of subtrees that end in a gap, which the proofs of earlier leaves need. */
    private final Map<Subtree, Hash> gapSubtreeRoots = new ConcurrentHashMap<>();

    private record Subtree(int level, long index) {}

    /** The outcome of looking for a sequence number in one segment. */
    private record SequenceProbe(SegmentRange range, boolean hasEarlier, boolean hasLater, OptionalLong leafIndex) {}

    LogHistory(SegmentAccess segments, RecentBlocks recentBlocks) {
        this.segments = segments;
        this.recentBlocks = recentBlocks;
    }

    /** Returns the newest committed checkpoint, or null at genesis. */
    public @Nullable CertifiedHeader getCheckpoint() {
        SegmentIndex newest = segments.getNewestIndex();
        return newest == null ? null : newest.end();
    }

    public long getHeight() {
        CertifiedHeader checkpoint = getCheckpoint();
        return checkpoint == null ? 0 : checkpoint.header().height();
    }

    public long getTreeSize() {
        CertifiedHeader checkpoint = getCheckpoint();
        return checkpoint == null ? 0 : checkpoint.header().treeSize();
    }

    public Block readBlock(long height) {
        return readBlock(height, byte[]::new);
    }

    /** Unless the block is in memory, its entries are slices of an array of at least the length given to {@code allocate}. */
    public Block readBlock(long height, IntFunction<byte[]> allocate) {
        Block recent = recentBlocks.find(height);
        if (recent != null) {
            return recent;
        }
        return segments.query(height, (segment, index) -> {
            long offset = index.getBlockOffset(height);
            Block block = segments.readFile(
                    segment,
                    offset,
                    channel -> DiskRecord.Frame.read(channel, offset)
                            .decodeBody(channel, DiskRecord.Type.BLOCK, allocate, BlockRecord::decode));
            index.checkHeader(height, block.header());
            return block;
        });
    }

    public long findHeightOfLeaf(long leafIndex) {
        return segments.queryCeiling(findSegmentOfLeaf(leafIndex), (segment, index) -> {
            checkLeafPresent(segment.range(), leafIndex);
            return index.findHeightOfLeaf(leafIndex);
        });
    }

    public Block readBlockOfLeaf(long leafIndex) {
        return readBlock(findHeightOfLeaf(leafIndex));
    }

    /** Reads a range of 256 blocks: see {@link #readHeaders(long, int)}. */
    public CertifiedRange readHeaders(long firstHeight) {
        return readHeaders(firstHeight, TARGET_RANGE_BLOCK_COUNT);
    }

    /**
     * Reads the headers from {@code firstHeight} to a stored checkpoint of the same epoch, the first one after {@code
     * targetCount} blocks or 8 MiB, or the last one of the segment.
     */
    public CertifiedRange readHeaders(long firstHeight, int targetCount) {
        CertifiedRange range = readRange(firstHeight, targetCount);
        if (range.getHeaders().getFirst().epoch() != range.last().header().epoch()) {
            range = readRange(firstHeight, 1);
        }
        if (range.getHeaders().getFirst().epoch() != range.last().header().epoch()) {
            throw new HistoryUnavailableException(Reason.GAP, "no checkpoint ends the epoch of height " + firstHeight);
        }
        return range;
    }

    /** Reads the parent header of the stored block at {@code height}, above 1, even if the parent's segment is missing. */
    public BlockHeader readParentHeader(long height) {
        return segments.query(height, (segment, index) -> {
            if (height == segment.range().firstHeight()) {
                return Objects.requireNonNull(index.start()).header();
            }
            long offset = index.getBlockOffset(height - 1);
            return segments.readFile(segment, offset, channel -> {
                BlockHeader header = BlockRecord.readHeader(channel, DiskRecord.Frame.read(channel, offset));
                index.checkHeader(height - 1, header);
                return header;
            });
        });
    }

    /** Returns the first stored checkpoint at or above {@code height}. */
    public CertifiedHeader readCheckpoint(long height) {
        return segments.query(height, (segment, index) -> readCheckpoint(segment, index, height));
    }

    /** Returns the snapshot before the segment that holds {@code height}, or empty for genesis. */
    public Optional<Snapshot> readSegmentStart(long height) {
        return segments.query(
                height,
                (segment, index) -> Optional.ofNullable(
                        segments.readFile(segment, 0, SegmentStart::read).snapshot()));
    }

    /** Verifies the inclusion proof of the leaf before a gap that ends at the trusted {@code last}, and keeps its hashes in memory. */
    public void addGapProof(long leafIndex, Hash leafHash, List<Hash> proof, BlockHeader last)
            throws VerificationException {
        MerkleProofs.verifyInclusion(
                leafHash, leafIndex, last.treeSize(), proof, last.summary().treeRoot());
        Hash root = leafHash;
        long index = leafIndex;
        for (int level = 0; ((index | 1) + 1) << level <= last.treeSize(); level++, index /= 2) {
            Hash sibling = proof.get(level);
            root = index % 2 == 0 ? MerkleHashes.hashChildren(root, sibling) : MerkleHashes.hashChildren(sibling, root);
            gapSubtreeRoots.put(new Subtree(level, index ^ 1), sibling);
            gapSubtreeRoots.put(new Subtree(level + 1, index / 2), root);
        }
    }

    /** Works for pruned segments too. Of a gap, only the subtrees in the frontier after it and those of {@link #addGapProof} are available. */
    @Override
    public Hash getSubtreeRoot(int level, long index) {
        long lastLeaf = ((index + 1) << level) - 1;
        SegmentIndex newest = segments.getNewestIndex();
        // A sorted index is in a file, whose failures only queryCeiling handles.
        Optional<Hash> root = newest == null
                        || newest.sorted()
                        || lastLeaf >= newest.end().header().treeSize()
                ? Optional.empty()
                : newest.findSubtreeRoot(level, index);
        return root.orElseGet(() -> segments.queryCeiling(
                findSegmentOfLeaf(lastLeaf),
                (segment, segmentIndex) -> segmentIndex
                        .findSubtreeRoot(level, index)
                        .or(() -> Optional.ofNullable(gapSubtreeRoots.get(new Subtree(level, index))))
                        .orElseThrow(() -> createGapException(lastLeaf))));
    }

    /** Returns the position of a producer's entry, or empty if it is not in the log. */
    public OptionalLong findLeafIndex(ProducerId producer, long sequence) {
        long low = 1;
        long high = getHeight();
        // A binary search over heights that starts at the end. It steps back over segments without this producer.
        long pivot = high;
        long height = pivot;
        boolean incomplete = false;
        while (low <= high) {
            SequenceProbe probe =
                    segments.queryCeiling(height, (segment, index) -> probeSequence(index, producer, sequence));
            SegmentRange range = probe.range();
            if (probe.leafIndex().isPresent()) {
                return probe.leafIndex();
            }
            if (probe.hasEarlier() && height >= range.firstHeight()) {
                low = Math.max(pivot, range.lastHeight()) + 1;
            } else if (probe.hasLater()) {
                high = Math.min(height, range.firstHeight()) - 1;
                incomplete = true;
            } else {
                incomplete |= height < range.firstHeight();
                height = findPreviousHeight(Math.min(height + 1, range.firstHeight()));
                if (height >= low) {
                    continue;
                }
                low = pivot + 1;
            }
            pivot = (low + high) >>> 1;
            height = pivot;
        }
        if (incomplete) {
            throw segments.createGapException("sequence " + sequence + " of producer " + producer);
        }
        return OptionalLong.empty();
    }

    /** Returns the index of the first leaf whose block's log time is at least {@code timeMillis}, or the tree size. */
    public long findFirstIndexAt(long timeMillis) {
        CertifiedHeader checkpoint = getCheckpoint();
        if (checkpoint == null || checkpoint.header().summary().timeMillis() < timeMillis) {
            return checkpoint == null ? 0 : checkpoint.header().treeSize();
        }
        return queryTime(timeMillis, index -> index.findFirstIndexAt(timeMillis));
    }

    /** Returns the height of the first block whose log time is at least {@code timeMillis}, which must exist. */
    public long findFirstHeightAt(long timeMillis) {
        return queryTime(timeMillis, index -> index.findFirstHeightAt(timeMillis));
    }

    /** Applies {@code query} to the segment in which the log time reaches {@code timeMillis}. */
    private long queryTime(long timeMillis, ToLongFunction<SegmentIndex> query) {
        long height = findFirstSegment(
                getHeight(),
                range -> segments.queryCeiling(
                        range.lastHeight(),
                        (segment, index) -> index.end().header().summary().timeMillis() >= timeMillis));
        return segments.queryCeiling(height, (segment, index) -> {
            if (index.start() != null && index.start().header().summary().timeMillis() >= timeMillis) {
                throw segments.createGapException("log time " + timeMillis);
            }
            return query.applyAsLong(index);
        });
    }

    /** Returns the first {@code maxCount} leaves from {@code firstIndex} to {@code endIndex}, exclusive, with {@code key}. In a pruned segment, only the key's checksum is compared. */
    public List<Long> findKey(Bytes key, long firstIndex, long endIndex, int maxCount) {
        List<Long> matches = new ArrayList<>();
        Block block = null;
        for (long next = firstIndex; next < endIndex; ) {
            long first = next;
            Map.Entry<Long, long[]> candidates = segments.queryCeiling(findSegmentOfLeaf(first), (segment, index) -> {
                checkLeafPresent(segment.range(), first);
                return Map.entry(
                        segment.range().endIndex(),
                        index.findKeyCandidates(key)
                                .filter(leaf -> leaf >= first && leaf < endIndex)
                                .toArray());
            });
            for (long leafIndex : candidates.getValue()) {
                if (matches.size() == maxCount) {
                    return matches;
                }
                if (block == null || leafIndex >= block.header().treeSize()) {
                    block = readUnlessPruned(leafIndex);
                }
                if (block == null || block.getEntry(leafIndex).key().equals(key)) {
                    matches.add(leafIndex);
                }
            }
            next = candidates.getKey();
        }
        return matches;
    }

    /** Like {@link #findKey}, for the first leaf of a producer that {@code isSelected} accepts. Only the key's checksum is compared. */
    public OptionalLong findProducerKey(Bytes key, Predicate<ProducerId> isSelected, long firstIndex, long endIndex) {
        for (long next = firstIndex; next < endIndex; ) {
            long first = next;
            Map.Entry<Long, OptionalLong> match = segments.queryCeiling(findSegmentOfLeaf(first), (segment, index) -> {
                checkLeafPresent(segment.range(), first);
                return Map.entry(
                        segment.range().endIndex(),
                        index.findKeyCandidates(key)
                                .filter(leaf ->
                                        leaf >= first && leaf < endIndex && isSelected.test(index.findProducer(leaf)))
                                .findFirst());
            });
            if (match.getValue().isPresent()) {
                return match.getValue();
            }
            next = match.getKey();
        }
        return OptionalLong.empty();
    }

    private @Nullable Block readUnlessPruned(long leafIndex) {
        try {
            return readBlockOfLeaf(leafIndex);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() == Reason.PRUNED) {
                return null;
            }
            throw e;
        }
    }

    private static SequenceProbe probeSequence(SegmentIndex index, ProducerId producer, long sequence) {
        List<SegmentIndex.BundleRow> bundles = index.findBundles(producer);
        OptionalLong leafIndex = bundles.stream()
                .filter(bundle ->
                        sequence >= bundle.firstSequence() && sequence - bundle.firstSequence() < bundle.entryCount())
                .mapToLong(bundle -> bundle.firstIndex() + sequence - bundle.firstSequence())
                .findFirst();
        boolean hasLater = !bundles.isEmpty() && bundles.getFirst().firstSequence() > sequence;
        return new SequenceProbe(index.getRange(), !bundles.isEmpty() && !hasLater, hasLater, leafIndex);
    }

    private CertifiedRange readRange(long firstHeight, int targetCount) {
        return segments.query(firstHeight, (segment, index) -> {
            long endOffset = index.getBlockOffset(firstHeight) + TARGET_RANGE_BYTES;
            int blockCount = LongList.findFirstRow(
                    (int) Math.min(targetCount, segment.range().lastHeight() - firstHeight + 1),
                    row -> index.getBlockOffset(firstHeight + row) >= endOffset);
            CertifiedHeader target = readCheckpoint(segment, index, firstHeight + blockCount - 1);
            CertifiedHeader last = target.header().height() - firstHeight < CertifiedRange.MAX_ANCESTOR_COUNT
                    ? target
                    : readCheckpoint(segment, index, firstHeight);
            long lastHeight = last.header().height();
            if (lastHeight - firstHeight > CertifiedRange.MAX_ANCESTOR_COUNT) {
                throw new HistoryUnavailableException(Reason.GAP, "no stored checkpoint is near height " + firstHeight);
            }
            return segments.readFile(segment, index.getBlockOffset(lastHeight), channel -> {
                List<BlockHeader> headers = new ArrayList<>();
                for (long height = firstHeight; height < lastHeight; height++) {
                    BlockHeader header = BlockRecord.readHeader(
                            channel, DiskRecord.Frame.read(channel, index.getBlockOffset(height)));
                    index.checkHeader(height, header);
                    headers.add(header);
                }
                return new CertifiedRange(headers, last);
            });
        });
    }

    private CertifiedHeader readCheckpoint(SegmentCatalog.Segment segment, SegmentIndex index, long height)
            throws IOException {
        OptionalLong offset = index.findCheckpointOffset(height);
        if (offset.isEmpty()) {
            return index.end();
        }
        return segments.readFile(
                segment,
                offset.getAsLong(),
                channel -> DiskRecord.Frame.read(channel, offset.getAsLong())
                        .decodeBody(channel, DiskRecord.Type.CHECKPOINT, CertifiedHeader::readFrom));
    }

    /** Returns a height whose ceiling is the segment that holds {@code leafIndex}, or else the next segment. */
    private long findSegmentOfLeaf(long leafIndex) {
        SegmentIndex newest = segments.getNewestIndex();
        if (newest == null
                || leafIndex < 0
                || leafIndex >= newest.end().header().treeSize()) {
            throw new HistoryUnavailableException(Reason.NOT_COMMITTED, "index " + leafIndex + " is not committed");
        }
        long height = newest.end().header().height();
        return leafIndex >= newest.startFrontier().size()
                ? height
                : findFirstSegment(height, range -> range.endIndex() > leafIndex);
    }

    /** Returns the last height below {@code endHeight} that a segment holds, or 0. */
    private long findPreviousHeight(long endHeight) {
        if (endHeight <= 1 || segments.findCeiling(endHeight - 1).firstHeight() < endHeight) {
            return endHeight - 1;
        }
        return findFirstSegment(endHeight - 1, range -> range.firstHeight() >= endHeight) - 1;
    }

    /** Returns the lowest height whose ceiling satisfies a monotonic {@code predicate}, as that of {@code lastHeight} does. */
    private long findFirstSegment(long lastHeight, Predicate<SegmentRange> predicate) {
        long low = 1;
        long high = lastHeight;
        while (low < high) {
            long middle = (low + high) >>> 1;
            SegmentRange range = segments.findCeiling(middle);
            if (predicate.test(range)) {
                high = middle;
            } else {
                low = range.lastHeight() + 1;
            }
        }
        return high;
    }

    private void checkLeafPresent(SegmentRange range, long leafIndex) {
        if (leafIndex < range.firstIndex() || leafIndex >= range.endIndex()) {
            throw createGapException(leafIndex);
        }
    }

    private HistoryUnavailableException createGapException(long leafIndex) {
        return segments.createGapException("index " + leafIndex);
    }
}
