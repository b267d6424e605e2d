package org.balvane.auditlog.node.service;

import java.util.ArrayList;
import java.util.List;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.ProducerState;
import org.balvane.auditlog.format.merkle.MerkleProofs;
import org.balvane.auditlog.format.merkle.RangeProof;
import org.balvane.auditlog.format.merkle.SubtreeSource;
import org.balvane.auditlog.storage.LogHistory;
import org.balvane.auditlog.transport.api.LogExcerpt;
import org.balvane.auditlog.transport.api.RefusalReason;
import org.balvane.auditlog.transport.api.Response;

/** Builds answers to readers from the stored log. Blocks on the disk. */
public final class PageBuilder {
    /** Bounds the disk reads of one {@link #buildHeaders}. */
    private static final int MAX_JOINED_RANGE_COUNT = 15;

    private PageBuilder() {}

    public static Response.Head buildHead(LogHistory history, CertifiedHeader checkpoint, long knownTreeSize) {
        return new Response.Head(
                checkpoint.toCertifiedCheckpoint(),
                knownTreeSize == 0
                        ? List.of()
                        : MerkleProofs.buildConsistencyProof(
                                history, knownTreeSize, checkpoint.header().treeSize()));
    }

    static Response.Inclusion buildInclusion(
            LogHistory history, CertifiedHeader checkpoint, long knownTreeSize, long index) {
        long treeSize = checkpoint.header().treeSize();
        if (index >= treeSize) {
            throw new RefusalException(
                    RefusalReason.INVALID, "index is " + index + "; expected less than the tree size " + treeSize);
        }
        return new Response.Inclusion(
                buildHead(history, checkpoint, knownTreeSize),
                history.getSubtreeRoot(0, index),
                MerkleProofs.buildInclusionProof(history, index, treeSize));
    }

    static Response.TimeBoundary buildHeaders(LogHistory history, CertifiedHeader checkpoint, long firstHeight) {
        long lastHeight = checkpoint.header().height();
        if (firstHeight < 1 || firstHeight > lastHeight) {
            throw new RefusalException(
                    RefusalReason.INVALID, "firstHeight is " + firstHeight + "; expected 1 to " + lastHeight);
        }
        CertifiedRange range = history.readHeaders(firstHeight);
        List<BlockHeader> ancestors = new ArrayList<>(range.ancestors());
        for (int count = 1;
                count < MAX_JOINED_RANGE_COUNT && range.last().header().height() < lastHeight;
                count++) {
            CertifiedRange next = history.readHeaders(range.last().header().height() + 1);
            if (ancestors.size() + next.ancestors().size() >= CertifiedRange.MAX_ANCESTOR_COUNT) {
                break;
            }
            ancestors.add(range.last().header());
            ancestors.addAll(next.ancestors());
            range = next;
        }
        return new Response.TimeBoundary(new CertifiedRange(ancestors, range.last()));
    }

    /** The page is valid until {@code buffer} is used again. */
    static Response.Page buildPage(
            LogHistory history,
            BlockBuffer buffer,
            CertifiedHeader checkpoint,
            long knownTreeSize,
            long firstIndex,
            int maxBytes) {
        long treeSize = checkpoint.header().treeSize();
        return new Response.Page(
                buildHead(history, checkpoint, knownTreeSize),
                firstIndex < treeSize ? buildExcerpt(history, buffer, treeSize, firstIndex, maxBytes) : null);
    }

    /** Returns the entries from {@code firstIndex}, which is below {@code treeSize}: about {@code maxBytes}, and at least one. */
    public static LogExcerpt buildExcerpt(LogHistory history, long treeSize, long firstIndex, int maxBytes) {
        return buildExcerpt(history, new BlockBuffer(), treeSize, firstIndex, maxBytes);
    }

    private static LogExcerpt buildExcerpt(
            LogHistory history, BlockBuffer buffer, long treeSize, long firstIndex, int maxBytes) {
        long firstHeight = history.findHeightOfLeaf(firstIndex);
        CertifiedRange headers = maxBytes == 0 ? history.readHeaders(firstHeight, 1) : history.readHeaders(firstHeight);
        RunCollector collector = new RunCollector(history, buffer, firstIndex, maxBytes);
        for (BlockHeader header : headers.getHeaders()) {
            if (collector.isFull() || collector.usesBuffer || header.treeSize() > treeSize) {
                break;
            }
            if (header.treeSize() > collector.nextIndex) {
                collector.addBlock(history.readBlock(header.height(), collector::allocate));
            }
        }
        return new LogExcerpt(
                collector.runs,
                RangeProof.build(history, firstIndex, collector.nextIndex, treeSize),
                headers.withParent(history.readParentHeader(firstHeight)));
    }

    /** Takes consecutive entries until they exceed a size; always at least one. */
    private static final class RunCollector {

        final List<LogExcerpt.Run> runs = new ArrayList<>();
        long nextIndex;
        boolean usesBuffer;
        private final SubtreeSource tree;
        private final BlockBuffer buffer;
        private long remainingBytes;

        RunCollector(SubtreeSource tree, BlockBuffer buffer, long firstIndex, int maxBytes) {
            this.tree = tree;
            this.buffer = buffer;
            nextIndex = firstIndex;
            remainingBytes = Math.max(1, maxBytes);
        }

        boolean isFull() {
            return remainingBytes <= 0;
        }

        /** A block that is longer than the rest of the page goes into the buffer, and is the page's last. */
        byte[] allocate(int length) {
            usesBuffer = length > remainingBytes;
            return usesBuffer ? buffer.reserve(length) : new byte[length];
        }

        void addBlock(Block block) {
            long bundleIndex = block.getFirstIndex();
            for (Bundle bundle : block.payload().bundles()) {
                List<Entry> entries = bundle.getEntries();
                if (!isFull() && nextIndex < bundleIndex + entries.size()) {
                    addEntries(bundle, (int) (nextIndex - bundleIndex));
                }
                bundleIndex += entries.size();
            }
        }

        private void addEntries(Bundle bundle, int start) {
            List<Entry> entries = bundle.getEntries();
            int end = start;
            while (end < entries.size() && !isFull()) {
                remainingBytes -= Math.max(
                        LogExcerpt.MIN_ENTRY_COST_BYTES, entries.get(end++).getEncodedLength());
            }
            ProducerState before = start == 0
                    ? bundle.getStart()
                    : new ProducerState(bundle.getFirstSequence() + start, tree.getSubtreeRoot(0, nextIndex - 1));
            runs.add(new LogExcerpt.Run(bundle.getProducer(), before, entries.subList(start, end)));
            nextIndex += end - start;
        }
    }
}
