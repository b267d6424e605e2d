package org.balvane.auditlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.merkle.MerkleHashes;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.SubtreeSource;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed log. Thread-safe. Methods may block on the disk, or on peers for coded history, except for the newest blocks and their subtrees,
 * and throw {@link HistoryUnavailableException}.
 */
public final class LogHistory implements SubtreeSource {
    public static final int TARGET_RANGE_BLOCK_COUNT = 256;

    private final SegmentAccess segments;
    private final RecentBlocks recentBlocks;
    private final Supplier<CodedHistory> coded;

    /** Roots of subtrees that end in a gap, which the proofs of earlier leaves need. */
    private final Map<Subtree, Hash> gapSubtreeRoots = new ConcurrentHashMap<>();

    private record Subtree(int level, long index) {}

    public LogHistory(SegmentAccess segments) {
        this(segments, new RecentBlocks(), () -> CodedHistory.NONE);
    }

    LogHistory(SegmentAccess segments, RecentBlocks recentBlocks, Supplier<CodedHistory> coded) {
        this.coded = coded;
        this.segments = segments;
        this.recentBlocks = recentBlocks;
    }

    /** Returns the same history for one thread that reads each block once; see {@link UncachedFiles}. */
    public LogHistory createUncachedView() {
        return new LogHistory(segments.createUncachedView(), recentBlocks, coded);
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
        return recent != null ? recent : query(height, section -> section.readBlock(height, allocate));
    }

    /** Returns whether {@link #readBlock} would need other members' fragments. */
    public boolean isOnlyCoded(long height) {
        if (height > coded.get().getHeldHeight()) {
            return false;
        }
        SegmentRange segment = segments.findCeiling(height);
        return isOnlyCoded(height, segment) || (isHeld(height) && segments.isPruned(segment));
    }

    /** Unlike {@link #readBlock}, this needs no peer for a coded range. */
    SignedHeader readSignedHeader(long height) {
        Block recent = recentBlocks.find(height);
        return recent != null ? recent.signedHeader() : query(height, section -> section.readSignedHeader(height));
    }

    public long findHeightOfLeaf(long leafIndex) {
        return queryLeaf(leafIndex, section -> section.findHeightOfLeaf(leafIndex));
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
        CertifiedRange range = query(firstHeight, section -> section.readHeaders(firstHeight, targetCount));
        if (range.getHeaders().getFirst().epoch() != range.last().header().epoch()) {
            range = query(firstHeight, section -> section.readHeaders(firstHeight, 1));
        }
        if (range.getHeaders().getFirst().epoch() != range.last().header().epoch()) {
            throw new HistoryUnavailableException(Reason.GAP, "no checkpoint ends the epoch of height " + firstHeight);
        }
        return range;
    }

    /** Reads the parent header of the stored block at {@code height}, above 1, even if the parent's segment is missing. */
    public BlockHeader readParentHeader(long height) {
        return query(
                height,
                section -> height == section.getRange().firstHeight()
                        ? Objects.requireNonNull(section.readStartHeader())
                        : section.readHeader(height - 1));
    }

    /** Returns the first stored checkpoint at or above {@code height}. */
    public CertifiedHeader readCheckpoint(long height) {
        return query(height, section -> section.readCheckpoint(height));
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
        if (root.isPresent()) {
            return root.get();
        }
        long height = findSegmentOfLeaf(lastLeaf);
        // The start frontier of the next segment comes before a coded range, which may need peers.
        return segments.queryCeiling(height, (_, segmentIndex) -> segmentIndex.findSubtreeRoot(level, index))
                .or(() -> Optional.ofNullable(gapSubtreeRoots.get(new Subtree(level, index))))
                .or(() -> queryCeiling(height, section -> section.findSubtreeRoot(level, index)))
                .orElseThrow(() -> createGapException(lastLeaf));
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
            Map.Entry<SegmentRange, HistorySection.SequenceProbe> result = queryCeiling(
                    height, section -> Map.entry(section.getRange(), section.probeSequence(producer, sequence)));
            SegmentRange range = result.getKey();
            HistorySection.SequenceProbe probe = result.getValue();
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
        return queryTime(timeMillis, section -> section.findFirstIndexAt(timeMillis));
    }

    /** Returns the height of the first block whose log time is at least {@code timeMillis}, which must exist. */
    public long findFirstHeightAt(long timeMillis) {
        return queryTime(timeMillis, section -> section.findFirstHeightAt(timeMillis));
    }

    /** Applies {@code query} to the section in which the log time reaches {@code timeMillis}. */
    private long queryTime(long timeMillis, HistorySection.Query<Long> query) {
        long height = findFirstSegment(
                getHeight(), (probe, _) -> queryCeiling(probe, HistorySection::getEndTimeMillis) >= timeMillis);
        return queryCeiling(height, section -> {
            BlockHeader start = section.readStartHeader();
            if (start != null && start.summary().timeMillis() >= timeMillis) {
                throw segments.createGapException("log time " + timeMillis);
            }
            return query.run(section);
        });
    }

    /** Returns the first {@code maxCount} leaves from {@code firstIndex} to {@code endIndex}, exclusive, with {@code key}. In a pruned segment or coded range, only the key's digest is compared. */
    public List<Long> findKey(Bytes key, long firstIndex, long endIndex, int maxCount) {
        List<Long> matches = new ArrayList<>();
        Block block = null;
        for (long next = firstIndex; next < endIndex; ) {
            long first = next;
            Map.Entry<Long, long[]> candidates = queryLeaf(
                    first,
                    section -> Map.entry(
                            section.getRange().endIndex(),
                            section.findKeyCandidates(key)
                                    .filter(leaf -> leaf >= first && leaf < endIndex)
                                    .toArray()));
            for (long leafIndex : candidates.getValue()) {
                if (matches.size() == maxCount) {
                    return matches;
                }
                if (block == null || leafIndex >= block.header().treeSize()) {
                    block = readLocalBlock(leafIndex);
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
            Map.Entry<Long, OptionalLong> match = queryLeaf(first, section -> {
                for (long leaf : section.findKeyCandidates(key).toArray()) {
                    if (leaf >= first && leaf < endIndex && isSelected.test(section.findProducer(leaf))) {
                        return Map.entry(leaf, OptionalLong.of(leaf));
                    }
                }
                return Map.entry(section.getRange().endIndex(), OptionalLong.empty());
            });
            if (match.getValue().isPresent()) {
                return match.getValue();
            }
            next = match.getKey();
        }
        return OptionalLong.empty();
    }

    private @Nullable Block readLocalBlock(long leafIndex) {
        try {
            long height = findHeightOfLeaf(leafIndex);
            return isOnlyCoded(height) ? null : readBlock(height);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() == Reason.PRUNED) {
                return null;
            }
            throw e;
        }
    }

    /** Runs {@code query} on the section that holds {@code height}. The index of a pruned segment comes before a coded range. */
    private <T> T query(long height, HistorySection.Query<T> query) {
        try {
            return querySection(height, query);
        } catch (HistoryUnavailableException e) {
            if (e.getReason() != Reason.PRUNED || !isHeld(height)) {
                throw e;
            }
            return coded.get().query(height, query);
        }
    }

    private boolean isHeld(long height) {
        return coded.get().hasOnlyStates(height, height, CodedHistory.State.HELD);
    }

    private <T> T querySection(long height, HistorySection.Query<T> query) {
        return queryCeiling(height, section -> {
            if (height < section.getRange().firstHeight()) {
                throw height <= coded.get().getExpiredHeight()
                        ? createExpiryException()
                        : segments.createGapException("height " + height);
            }
            return query.run(section);
        });
    }

    private <T> T queryLeaf(long leafIndex, HistorySection.Query<T> query) {
        return queryCeiling(findSegmentOfLeaf(leafIndex), section -> {
            if (leafIndex < section.getRange().firstIndex()
                    || leafIndex >= section.getRange().endIndex()) {
                throw createGapException(leafIndex);
            }
            return query.run(section);
        });
    }

    /** Runs {@code query} on the segment that holds {@code height}, or else on its coded range, or else on the next segment. */
    private <T> T queryCeiling(long height, HistorySection.Query<T> query) {
        // A coded range waits for peers, so it must not run inside the query of a segment, which may hold a lock.
        return segments.queryCeiling(
                        height,
                        (segment, index) -> isOnlyCoded(height, segment.range())
                                ? Optional.<T>empty()
                                : Optional.of(query.run(new SegmentSection(segments, segment, index))))
                .orElseGet(() -> coded.get().query(height, query));
    }

    private SegmentRange findCeiling(long height) {
        SegmentRange segment = segments.findCeiling(height);
        return isOnlyCoded(height, segment) ? coded.get().query(height, HistorySection::getRange) : segment;
    }

    private boolean isOnlyCoded(long height, SegmentRange ceilingSegment) {
        long codedHeight = coded.get().findCeilingHeight(height);
        return codedHeight < ceilingSegment.firstHeight()
                && codedHeight <= coded.get().getHeldHeight();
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
                : findFirstSegment(height, (_, range) -> range.endIndex() > leafIndex);
    }

    /** Returns the last height below {@code endHeight} that a segment holds, or 0. */
    private long findPreviousHeight(long endHeight) {
        if (endHeight <= 1 || findCeiling(endHeight - 1).firstHeight() < endHeight) {
            return endHeight - 1;
        }
        return findFirstSegment(endHeight - 1, (_, range) -> range.firstHeight() >= endHeight) - 1;
    }

    /** Returns the lowest height whose ceiling satisfies a monotonic {@code predicate}, as that of {@code lastHeight} does. */
    private long findFirstSegment(long lastHeight, BiPredicate<Long, SegmentRange> predicate) {
        long low = 1;
        long high = lastHeight;
        while (low < high) {
            long middle = (low + high) >>> 1;
            SegmentRange range = findCeiling(middle);
            if (predicate.test(middle, range)) {
                high = middle;
            } else {
                low = range.lastHeight() + 1;
            }
        }
        return high;
    }

    private HistoryUnavailableException createGapException(long leafIndex) {
        return leafIndex < coded.get().getExpiredSize()
                ? createExpiryException()
                : segments.createGapException("index " + leafIndex);
    }

    private HistoryUnavailableException createExpiryException() {
        return new HistoryUnavailableException(
                Reason.PRUNED,
                "the entries before index " + coded.get().getExpiredSize()
                        + " have expired under the retention policy");
    }
}
