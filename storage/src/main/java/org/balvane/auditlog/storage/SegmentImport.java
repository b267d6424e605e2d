package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.VerificationException;

/**
 * Writes a sealed segment from untrusted blocks, which it checks against the hash chain between two trusted ends. The
 * caller checks signatures. Closing it before {@link #finish} leaves nothing behind. Not thread-safe.
 */
public final class SegmentImport implements Closeable {
    /** A segment exceeds the limits for sealing by up to one commit. */
    private static final int LIMIT_FACTOR = 4;

    /** Verifying a checkpoint costs as much as hashing 2 MB. */
    private static final int CHECKPOINT_INTERVAL_BYTES = 3 * 1024 * 1024;

    private final SegmentCatalog catalog;
    private final SegmentStart start;
    private final CertifiedHeader last;
    private final Runnable onAdded;
    private final Path temporary;
    private final FileAppender output;
    private final IndexBuilder indexBuilder;
    private final ChainCheck chain;
    private long checkpointHeight;
    private long checkpointOffset;

    SegmentImport(SegmentCatalog catalog, SegmentStart start, CertifiedHeader last, Runnable onAdded)
            throws IOException, VerificationException {
        long blockCount = last.header().height() - start.getHeight();
        long entryCount = last.header().treeSize() - start.getFrontier().size();
        if (blockCount < 1
                || blockCount > LIMIT_FACTOR * LogStore.MAX_SEGMENT_BLOCK_COUNT
                || entryCount > LIMIT_FACTOR * LogStore.MAX_SEGMENT_ENTRY_COUNT) {
            throw new VerificationException(
                    "no segment holds " + blockCount + " blocks and " + entryCount + " entries");
        }
        this.catalog = catalog;
        this.start = start;
        this.last = last;
        this.onAdded = onAdded;
        checkpointHeight = start.getHeight();
        indexBuilder = new IndexBuilder(start);
        chain = new ChainCheck(start.snapshot());
        temporary = catalog.createTemporaryPath();
        output = new FileAppender(catalog.getDisk(), temporary, 0);
    }

    /** Returns the height of the block to append next. */
    public long getNextHeight() {
        return chain.getHeight() + 1;
    }

    /** Returns whether a checkpoint of the block appended last is worth verifying and storing. */
    public boolean needsCheckpoint(BlockHeader header) {
        return header.height() < last.header().height()
                && (header.height() >= checkpointHeight + LogStore.CHECKPOINT_INTERVAL_BLOCKS
                        || output.getLength() >= checkpointOffset + CHECKPOINT_INTERVAL_BYTES
                        || header.handover() == Handover.CONFIGURATION);
    }

    public void appendBlock(Block block) throws IOException, VerificationException {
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
    }

    /** Stores a verified checkpoint of the block appended last. */
    public void appendCheckpoint(CertifiedHeader certified) throws IOException, VerificationException {
        chain.checkEnd(certified.header());
        checkpointHeight = certified.header().height();
        checkpointOffset = output.getLength();
        indexBuilder.addCheckpoint(checkpointHeight, checkpointOffset);
        output.append(DiskRecord.of(DiskRecord.Type.CHECKPOINT, certified));
    }

    /** Checks that the blocks end at the trusted checkpoint, and only then makes them readable. */
    public void finish() throws IOException, VerificationException {
        appendCheckpoint(last);
        output.finish();
        catalog.add(temporary, start, indexBuilder.build(last), onAdded::run);
    }

    @Override
    public void close() throws IOException {
        output.close();
        catalog.getDisk().delete(temporary);
    }
}
