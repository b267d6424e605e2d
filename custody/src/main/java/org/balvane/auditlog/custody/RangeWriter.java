package org.balvane.auditlog.custody;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Entry;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.ProducerId;
import org.balvane.auditlog.format.Signature;
import org.balvane.auditlog.format.VerificationException;
import org.balvane.auditlog.format.history.CodeParameters;
import org.balvane.auditlog.format.history.Custody;
import org.balvane.auditlog.format.history.KeyIndex;
import org.balvane.auditlog.format.history.RangeDescriptor;
import org.balvane.auditlog.format.merkle.MerkleFrontier;
import org.balvane.auditlog.storage.Disk;
import org.balvane.auditlog.storage.HistoryMaintenance;

/** Codes the blocks of one range, and writes one member's {@link RangeFile}. It checks that they match their headers. Not thread-safe. */
final class RangeWriter implements Closeable {
    /** One long sync would delay those of the log. */
    private static final int SYNC_INTERVAL_BYTES = 1 << 20;

    /** The tree grows by this many leaves at once: enough to fill the lanes of a hash batch, in a fraction of a millisecond. */
    private static final int TREE_BATCH_LEAF_COUNT = 2048;

    private final Disk disk;
    private final Target target;
    private final RangeStart start;
    private final FileChannel channel;
    private final OutputStream output;
    private final StripeEncoder content;
    private final int firstBlockOffset;

    private final List<Signature> signatures = new ArrayList<>();
    private final Encoder leafHashes;
    private final List<Hash> nodes = new ArrayList<>();
    private final LongStream.Builder postings = LongStream.builder();
    private final SortedMap<ProducerId, ProducerBundles> bundlesByProducer = new TreeMap<>();
    private MerkleFrontier frontier;
    private BlockHeader last;
    private long syncedLength;

    /** Which fragments to write. {@code fragmentIndexes} ascend. */
    record Target(long rangeNumber, int epoch, CodeParameters code, List<Integer> fragmentIndexes) {}

    private static final class ProducerBundles {
        final Encoder rows = new Encoder(RangeSummary.BUNDLE_ROW_BYTES);
        final long firstSequence;
        long endSequence;

        ProducerBundles(long firstSequence) {
            this.firstSequence = firstSequence;
        }
    }

    /**
     * @param entryCount of the whole range; it only sizes a buffer
     * @param throttle is given the length of each stripe of content
     */
    RangeWriter(
            Disk disk, Path file, Target target, RangeStart start, int entryCount, HistoryMaintenance.Throttle throttle)
            throws IOException, InterruptedException {
        this.disk = disk;
        this.target = target;
        this.start = start;
        last = start.parent();
        frontier = start.frontier();
        leafHashes = new Encoder(entryCount * Hash.LENGTH);
        Bytes encodedStart = start.encode().encode();
        firstBlockOffset = encodedStart.length();
        channel = disk.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING);
        output = Channels.newOutputStream(channel);
        content = new StripeEncoder(target.code(), target.fragmentIndexes(), output, throttle);
        try {
            content.append(encodedStart);
        } catch (IOException | InterruptedException e) {
            channel.close();
            throw e;
        }
    }

    void appendBlock(Block block) throws IOException, InterruptedException, VerificationException {
        if (!block.header().parentHash().equals(last.computeHash()) || !block.isPayloadIntact()) {
            throw new VerificationException(
                    "the block at height " + block.header().height() + " is altered");
        }
        last = block.header();
        signatures.add(block.signedHeader().signature());
        content.append(last.encode());
        content.append(block.encodedPayload());
        for (Bundle bundle : block.payload().bundles()) {
            int offset = leafHashes.getLength() / Hash.LENGTH;
            ProducerBundles bundles = bundlesByProducer.computeIfAbsent(
                    bundle.getProducer(), _ -> new ProducerBundles(bundle.getFirstSequence()));
            bundles.rows
                    .writeI64(bundle.getFirstSequence())
                    .writeU32(offset)
                    .writeU32(bundle.getEntries().size());
            bundles.endSequence = bundle.getEnd().nextSequence();
            for (Entry entry : bundle.getEntries()) {
                postings.add(KeyIndex.createPosting(entry.key(), offset++));
            }
            leafHashes.writeRaw(bundle.getLeafHashes());
        }
        if (last.treeSize() - frontier.size() >= TREE_BATCH_LEAF_COUNT) {
            extendTree();
        }
        if (channel.position() - syncedLength >= SYNC_INTERVAL_BYTES) {
            syncedLength = channel.position();
            disk.sync(channel);
        }
    }

    /** Completes and syncs the file. {@code runs} are as in {@link RangeHeaders}, and certify the appended blocks. */
    Custody finish(List<CertifiedRange> runs) throws IOException, InterruptedException, VerificationException {
        extendTree();
        if (!frontier.computeRoot().equals(last.summary().treeRoot())) {
            throw new VerificationException("the entries do not match the tree root at height " + last.height());
        }
        content.append(leafHashes.toBytes());
        List<RangeSummary.ProducerRow> producers = appendBundleTable();
        StripeEncoder.Result coded = content.finish();
        Bytes encodedPostings = KeyIndex.encodePostings(postings.build());
        KeyIndex keys = KeyIndex.build(encodedPostings);
        RangeDescriptor range = new RangeDescriptor(
                target.rangeNumber(),
                start.parent().height() + 1,
                last.height(),
                start.frontier().size(),
                last.treeSize(),
                last.summary().timeMillis(),
                last.computeHash(),
                keys.computeRoot());
        Custody custody =
                new Custody(range, target.epoch(), target.code(), coded.contentLength(), coded.fragmentRoot());
        RangeHeaders headers = new RangeHeaders(start.parent(), runs, signatures);
        headers.verifyLinks(range);
        Bytes encodedHeaders = headers.encode();
        RangeSummary summary = new RangeSummary(
                custody,
                coded.fragments(),
                coded.fragmentRoots(),
                encodedHeaders.length(),
                Hash.compute(encodedHeaders),
                firstBlockOffset,
                start.frontier(),
                nodes,
                keys,
                producers);
        for (Bytes part : List.of(encodedPostings, encodedHeaders, RangeFile.encodeTail(summary))) {
            output.write(part.array(), part.offset(), part.length());
        }
        disk.sync(channel);
        return custody;
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private List<RangeSummary.ProducerRow> appendBundleTable() throws IOException, InterruptedException {
        List<RangeSummary.ProducerRow> producers = new ArrayList<>();
        int firstRow = 0;
        for (Map.Entry<ProducerId, ProducerBundles> entry : bundlesByProducer.entrySet()) {
            ProducerBundles bundles = entry.getValue();
            int rowCount = bundles.rows.getLength() / RangeSummary.BUNDLE_ROW_BYTES;
            producers.add(new RangeSummary.ProducerRow(
                    entry.getKey(), bundles.firstSequence, bundles.endSequence, firstRow, rowCount));
            content.append(bundles.rows.toBytes());
            firstRow += rowCount;
        }
        return producers;
    }

    private void extendTree() {
        int offset = (int) (frontier.size() - start.frontier().size()) * Hash.LENGTH;
        MerkleFrontier.Extension extension = frontier.extend(
                leafHashes.toBytes().slice(offset, leafHashes.getLength() - offset), RangeSummary.MIN_NODE_LEVEL);
        nodes.addAll(extension.completedRoots());
        frontier = extension.end();
    }
}
