package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.Bundle;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.CertifiedRange;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * Writes a sealed segment from untrusted blocks, which it checks against the hash chain between two trusted ends. The
 * caller checks signatures. Closing it before {@link #finish} leaves nothing behind. Not thread-safe.
 */
public final class SegmentImport implements BlockSink, Closeable {
    /** A segment exceeds the limits for sealing by up to one commit. */
    private static final int LIMIT_FACTOR = 4;

    /** More than a replica holds above its checkpoint, and so more than it commits at once. */
    private static final int MAX_UNCERTIFIED_BYTES = 256 * 1024 * 1024;

    private final SegmentCatalog catalog;
    private final SegmentStart start;
    private final CertifiedHeader last;
    private final Runnable onAdded;
    private final Path temporary;
    private FileAppender output;
    private IndexBuilder indexBuilder;
    private ChainCheck chain;
    /** The newest stored checkpoint, or that of the start. */
    private @Nullable CertifiedHeader checkpoint;

    private long checkpointEndOffset;
    private boolean isEpochEndUncertified;

    SegmentImport(SegmentCatalog catalog, SegmentStart start, CertifiedHeader last, Runnable onAdded)
            throws IOException, VerificationException {
        long blockCount = last.header().height() - start.getHeight();
        long entryCount = last.header().treeSize() - start.getFrontier().size();
        if (blockCount < 1
                || blockCount > LIMIT_FACTOR * LogStore.MAX_SEGMENT_BLOCK_COUNT
                || entryCount > LogStore.MAX_SEGMENT_ENTRY_COUNT + MAX_UNCERTIFIED_BYTES / Bundle.ENTRY_HEAP_BYTES) {
            throw new VerificationException(
                    "no segment holds " + blockCount + " blocks and " + entryCount + " entries");
        }
        this.catalog = catalog;
        this.start = start;
        this.last = last;
        this.onAdded = onAdded;
        checkpoint = start.getCheckpoint();
        indexBuilder = new IndexBuilder(start);
        chain = new ChainCheck(checkpoint);
        temporary = catalog.createTemporaryPath();
        output = new FileAppender(catalog.getDisk(), temporary, 0);
    }

    /** Returns the height of the block to append next. */
    public long getNextHeight() {
        return chain.getHeight() + 1;
    }

    /** Throws if a checkpoint that verification or readers need is missing before {@code block}. */
    @Override
    public void appendBlock(Block block) throws IOException, VerificationException {
        if (isEpochEndUncertified) {
            throw new VerificationException(
                    "the epoch that ends at height " + chain.getHeight() + " has no checkpoint");
        }
        if (chain.getHeight() - getCheckpointHeight() >= CertifiedRange.MAX_ANCESTOR_COUNT
                || output.getLength() - checkpointEndOffset > MAX_UNCERTIFIED_BYTES) {
            throw new VerificationException(
                    "heights " + (getCheckpointHeight() + 1) + " to " + chain.getHeight() + " have no checkpoint");
        }
        if (output.getLength() == 0) {
            output.append(start.toRecord());
        }
        Hash hash = chain.append(block);
        if (block.header().treeSize() > last.header().treeSize()
                || output.getLength() > (long) LIMIT_FACTOR * LogStore.MAX_SEGMENT_BYTES) {
            throw new VerificationException(
                    "the block at height " + chain.getHeight() + " exceeds the segment's limits");
        }
        long offset = output.getLength();
        output.append(BlockRecord.encode(block));
        indexBuilder.addBlock(block, hash, offset, output.getLength());
        isEpochEndUncertified = block.header().handover() == Handover.CONFIGURATION;
    }

    @Override
    public void appendCheckpoint(CertifiedHeader certified) throws IOException, VerificationException {
        chain.checkEnd(certified.header());
        indexBuilder.addCheckpoint(certified.header().height(), output.getLength());
        output.append(DiskRecord.of(DiskRecord.Type.CHECKPOINT, certified));
        checkpoint = certified;
        checkpointEndOffset = output.getLength();
        isEpochEndUncertified = false;
    }

    @Override
    public void discardUncertifiedBlocks() throws IOException {
        if (chain.getHeight() == getCheckpointHeight()) {
            return;
        }
        output.sync();
        output.close();
        try (FileChannel channel =
                catalog.getDisk().open(temporary, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            catalog.getDisk().truncate(channel, checkpointEndOffset);
            indexBuilder = checkpointEndOffset == 0
                    ? new IndexBuilder(start)
                    : new SegmentScan(ReadableFile.wrap(channel), Long.MAX_VALUE).buildIndex(getCheckpointHeight());
        }
        output = new FileAppender(catalog.getDisk(), temporary, checkpointEndOffset);
        chain = new ChainCheck(checkpoint);
        isEpochEndUncertified = false;
    }

    /** Checks that the blocks end at the trusted checkpoint, and only then makes them readable. */
    public void finish() throws IOException, VerificationException {
        if (!last.equals(checkpoint)) {
            appendCheckpoint(last);
        }
        output.finish();
        catalog.add(temporary, start, indexBuilder.build(last), onAdded::run);
    }

    @Override
    public void close() throws IOException {
        output.close();
        catalog.getDisk().delete(temporary);
    }

    private long getCheckpointHeight() {
        return checkpoint == null ? 0 : checkpoint.header().height();
    }
}
