package org.balvane.auditlog.custody;

import java.io.IOException;
import java.io.UncheckedIOException;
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
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.LogSpan;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.storage.CodedHistory;
import org.balvane.auditlog.storage.HistorySection;
import org.balvane.auditlog.storage.HistoryUnavailableException;
import org.balvane.auditlog.storage.LongList;
import org.balvane.auditlog.storage.LruCache;
import org.balvane.auditlog.storage.SegmentRange;
import org.balvane.auditlog.storage.StoredSubtrees;
import org.jspecify.annotations.Nullable;

/** The held ranges of a {@link RangeStore} as sections of the log. */
final class CodedRanges implements CodedHistory {
    /** A table has up to 8,192 headers. */
    private static final int CACHED_TABLE_COUNT = 3;

    private final RangeStore store;
    private final ContentReader content;
    private final LruCache<Custody, RangeBlocks> tables = new LruCache<>(CACHED_TABLE_COUNT);

    CodedRanges(RangeStore store, ContentReader content) {
        this.store = store;
        this.content = content;
    }

    @Override
    public long getFirstHeight() {
        RangeDescriptor first = store.getCatalog().getFirstRange();
        return Math.max(first == null ? 1 : first.firstHeight(), getExpiredHeight() + 1);
    }

    @Override
    public List<LogSpan> listLostSpans() {
        return store.getLostSpans();
    }

    @Override
    public long getCertifiedHeight() {
        return store.getCatalog().getSeries().lastHeight();
    }

    @Override
    public long getHeldHeight() {
        RangeDescriptor last = store.getLastHeld();
        return last == null || !store.isHeld(last.number()) ? 0 : last.lastHeight();
    }

    @Override
    public long getExpiredHeight() {
        return store.getExpired().lastHeight();
    }

    @Override
    public long getExpiredSize() {
        return store.getExpired().endIndex();
    }

    @Override
    public List<SegmentRange> listDamagedRanges() {
        FragmentStore fragmentStore = store.getFragmentStore();
        RangeDescriptor last = store.getLastHeld();
        if (fragmentStore != null && fragmentStore.hasOutage() && last != null && store.isHeld(last.number())) {
            // Nothing shows whether the store will return, so none of its fragments counts until it does.
            return List.of(new SegmentRange(getFirstHeight(), last.lastHeight(), getExpiredSize(), last.endIndex()));
        }
        return store.getSuspects().values().stream()
                .map(CodedRanges::toSegmentRange)
                .toList();
    }

    @Override
    public <T> T query(long height, HistorySection.Query<T> query) {
        try {
            return query.run(new Section(store.getCatalog().findByHeight(findCeilingHeight(height))));
        } catch (IOException | UncheckedIOException | FormatException e) {
            throw HistoryUnavailableException.ofReadFailure("cannot read the coded height " + height + ": " + e, e);
        }
    }

    @Override
    public LedgerStart readLedgerStart(long height) throws IOException {
        RangeStart start = content.readStart(store.getCatalog().findByHeight(findCeilingHeight(height)));
        return new LedgerStart(start.parent(), start.frontier(), start.state());
    }

    private static SegmentRange toSegmentRange(RangeDescriptor range) {
        return new SegmentRange(range.firstHeight(), range.lastHeight(), range.firstIndex(), range.endIndex());
    }

    /** Only blocks, the low subtrees and the position of a sequence number need other members' fragments. */
    private final class Section implements HistorySection {
        private final Custody custody;
        private final RangeDescriptor range;

        Section(Custody custody) {
            this.custody = custody;
            range = custody.range();
        }

        @Override
        public SegmentRange getRange() {
            return toSegmentRange(range);
        }

        @Override
        public @Nullable BlockHeader readStartHeader() throws IOException {
            return range.firstHeight() == 1 ? null : readHeader(range.firstHeight() - 1);
        }

        @Override
        public long getEndTimeMillis() {
            return range.timeMillis();
        }

        @Override
        public long findFirstHeightAt(long timeMillis) throws IOException {
            return readTable().findFirstHeight(header -> header.summary().timeMillis() >= timeMillis);
        }

        @Override
        public long findFirstIndexAt(long timeMillis) throws IOException {
            return readHeader(findFirstHeightAt(timeMillis) - 1).treeSize();
        }

        @Override
        public long findHeightOfLeaf(long leafIndex) throws IOException {
            return readTable().findFirstHeight(header -> header.treeSize() > leafIndex);
        }

        @Override
        public Block readBlock(long height, IntFunction<byte[]> allocate) throws IOException {
            return readTable().readBlock(custody, height, content);
        }

        @Override
        public SignedHeader readSignedHeader(long height) throws IOException {
            return readTable().getSignedHeader(height);
        }

        @Override
        public BlockHeader readHeader(long height) throws IOException {
            return readTable().getHeader(height);
        }

        @Override
        public CertifiedRange readHeaders(long firstHeight, int targetCount) throws IOException {
            return readTable().getRangeHeaders().findRun(firstHeight);
        }

        @Override
        public CertifiedHeader readCheckpoint(long height) throws IOException {
            return readHeaders(height, 1).last();
        }

        @Override
        public Optional<Hash> findSubtreeRoot(int level, long index) {
            RangeSummary summary = store.queryFile(custody, RangeFile::summary);
            return new StoredSubtrees(
                            summary.startFrontier(),
                            range.endIndex(),
                            RangeSummary.MIN_NODE_LEVEL,
                            offset -> readContent(summary.getLeafHashesOffset() + offset * Hash.LENGTH, Hash.LENGTH)
                                    .readHash(),
                            summary.nodes()::get)
                    .findRoot(level, index);
        }

        @Override
        public SequenceProbe probeSequence(ProducerId producer, long sequence) {
            RangeSummary summary = store.queryFile(custody, RangeFile::summary);
            RangeSummary.ProducerRow row = summary.producers().stream()
                    .filter(candidate -> candidate.producer().equals(producer))
                    .findFirst()
                    .orElse(null);
            if (row == null || sequence < row.firstSequence()) {
                return new SequenceProbe(false, row != null, OptionalLong.empty());
            }
            if (sequence >= row.endSequence()) {
                return new SequenceProbe(true, false, OptionalLong.empty());
            }
            IntFunction<Decoder> bundles = index -> readContent(
                    summary.getBundleTableOffset() + (row.firstBundleRow() + index) * RangeSummary.BUNDLE_ROW_BYTES,
                    RangeSummary.BUNDLE_ROW_BYTES);
            Decoder bundle = bundles.apply(LongList.findFirstRow(
                            row.bundleCount(), index -> bundles.apply(index).readU64() > sequence)
                    - 1);
            long offsetInBundle = sequence - bundle.readU64();
            return new SequenceProbe(
                    true, false, OptionalLong.of(range.firstIndex() + bundle.readU32() + offsetInBundle));
        }

        @Override
        public LongStream findKeyCandidates(Bytes key) {
            return LongStream.of(store.queryFile(custody, file -> file.findKeyCandidates(key)));
        }

        @Override
        public ProducerId findProducer(long leafIndex) throws IOException {
            return readBlock(findHeightOfLeaf(leafIndex), byte[]::new)
                    .getLeaf(leafIndex)
                    .producer();
        }

        private RangeBlocks readTable() throws IOException {
            return tables.get(
                    custody,
                    () -> store.queryFile(
                            custody,
                            file -> new RangeBlocks(
                                    custody, file.readHeaders(), file.summary().firstBlockOffset())));
        }

        private Decoder readContent(int offset, int length) {
            try {
                return new Decoder(content.read(custody, offset, length));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
