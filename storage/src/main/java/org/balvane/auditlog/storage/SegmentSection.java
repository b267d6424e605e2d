package org.balvane.auditlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.storage.HistoryUnavailableException.Reason;
import org.jspecify.annotations.Nullable;

/** A segment with its index, for the duration of one query of {@code segments}. */
record SegmentSection(SegmentAccess segments, SegmentAccess.Segment segment, SegmentIndex index)
        implements HistorySection {
    private static final int TARGET_RANGE_BYTES = 8 * 1024 * 1024;

    @Override
    public SegmentRange getRange() {
        return segment.range();
    }

    @Override
    public @Nullable BlockHeader readStartHeader() {
        return index.start() == null ? null : index.start().header();
    }

    @Override
    public long getEndTimeMillis() {
        return index.end().header().summary().timeMillis();
    }

    @Override
    public long findFirstHeightAt(long timeMillis) {
        return index.findFirstHeightAt(timeMillis);
    }

    @Override
    public long findFirstIndexAt(long timeMillis) {
        return index.findFirstIndexAt(timeMillis);
    }

    @Override
    public long findHeightOfLeaf(long leafIndex) {
        return index.findHeightOfLeaf(leafIndex);
    }

    @Override
    public Block readBlock(long height, IntFunction<byte[]> allocate) throws IOException {
        long offset = index.getBlockOffset(height);
        Block block = segments.readFile(
                segment,
                offset,
                input -> DiskRecord.Frame.read(input, offset)
                        .decodeBody(input, DiskRecord.Type.BLOCK, allocate, BlockRecord::decode));
        index.checkHeader(height, block.header());
        return block;
    }

    /** Only the checksum of the whole record covers the signature. */
    @Override
    public SignedHeader readSignedHeader(long height) throws IOException {
        return readBlock(height, byte[]::new).signedHeader();
    }

    @Override
    public BlockHeader readHeader(long height) throws IOException {
        return segments.readFile(segment, index.getBlockOffset(height), input -> readHeader(input, height));
    }

    /** Ends at the first checkpoint after {@code targetCount} blocks or 8 MiB, or at the segment's last. */
    @Override
    public CertifiedRange readHeaders(long firstHeight, int targetCount) throws IOException {
        long endOffset = index.getBlockOffset(firstHeight) + TARGET_RANGE_BYTES;
        int blockCount = LongList.findFirstRow(
                (int) Math.min(targetCount, segment.range().lastHeight() - firstHeight + 1),
                row -> index.getBlockOffset(firstHeight + row) >= endOffset);
        CertifiedHeader target = readCheckpoint(firstHeight + blockCount - 1);
        CertifiedHeader last = target.header().height() - firstHeight < CertifiedRange.MAX_ANCESTOR_COUNT
                ? target
                : readCheckpoint(firstHeight);
        long lastHeight = last.header().height();
        if (lastHeight - firstHeight > CertifiedRange.MAX_ANCESTOR_COUNT) {
            throw new HistoryUnavailableException(Reason.GAP, "no stored checkpoint is near height " + firstHeight);
        }
        return segments.readFile(segment, index.getBlockOffset(lastHeight), input -> {
            List<BlockHeader> headers = new ArrayList<>();
            for (long height = firstHeight; height < lastHeight; height++) {
                headers.add(readHeader(input, height));
            }
            return new CertifiedRange(headers, last);
        });
    }

    @Override
    public CertifiedHeader readCheckpoint(long height) throws IOException {
        OptionalLong offset = index.findCheckpointOffset(height);
        if (offset.isEmpty()) {
            return index.end();
        }
        return segments.readFile(
                segment,
                offset.getAsLong(),
                input -> DiskRecord.Frame.read(input, offset.getAsLong())
                        .decodeBody(input, DiskRecord.Type.CHECKPOINT, CertifiedHeader::readFrom));
    }

    @Override
    public Optional<Hash> findSubtreeRoot(int level, long subtreeIndex) {
        return index.findSubtreeRoot(level, subtreeIndex);
    }

    @Override
    public SequenceProbe probeSequence(ProducerId producer, long sequence) {
        List<SegmentIndex.BundleRow> bundles = index.findBundles(producer);
        OptionalLong leafIndex = bundles.stream()
                .filter(bundle ->
                        sequence >= bundle.firstSequence() && sequence - bundle.firstSequence() < bundle.entryCount())
                .mapToLong(bundle -> bundle.firstIndex() + sequence - bundle.firstSequence())
                .findFirst();
        boolean hasLater = !bundles.isEmpty() && bundles.getFirst().firstSequence() > sequence;
        return new SequenceProbe(!bundles.isEmpty() && !hasLater, hasLater, leafIndex);
    }

    @Override
    public LongStream findKeyCandidates(Bytes key) {
        return index.findKeyCandidates(key);
    }

    @Override
    public ProducerId findProducer(long leafIndex) {
        return index.findProducer(leafIndex);
    }

    private BlockHeader readHeader(ReadableFile input, long height) throws IOException {
        BlockHeader header = BlockRecord.readHeader(input, DiskRecord.Frame.read(input, index.getBlockOffset(height)));
        index.checkHeader(height, header);
        return header;
    }
}
