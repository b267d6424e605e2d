package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.SignedHeader;
import org.balvane.auditlog.format.Snapshot;
import org.balvane.auditlog.format.VerificationException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the committed blocks of one segment in order, holding one block in memory and modifying nothing. It checks
 * checksums and completeness; the caller verifies hashes and signatures. The last block has a checkpoint, unless an
 * exception follows it.
 */
public final class SegmentReader implements Closeable {
    private final SegmentFile file;
    private final ReadableFile input;
    private final SegmentScan scan;
    private final @Nullable String damage;
    private final long lastHeight;
    private byte[] buffer = new byte[0];
    private long height;
    private long treeSize;
    private @Nullable Hash hash;

    /** Verifies the content of one record. */
    public interface RecordCheck<T> {
        void verify(T content) throws VerificationException;
    }

    /** The unverified start of a segment. {@code header} is that of the block before it, or null for genesis. */
    public record Start(Origin origin, @Nullable BlockHeader header) {}

    private SegmentReader(SegmentFile file, ReadableFile input) throws IOException {
        this.file = file;
        this.input = input;
        scan = new SegmentScan(input, file.syncedLength());
        damage = scan.findDamage(file.syncedLength());
        height = scan.getStart().getHeight();
        treeSize = scan.getStart().getFrontier().size();
        CertifiedHeader start = scan.getStart().getCheckpoint();
        hash = start == null ? null : start.header().computeHash();
        lastHeight = Math.max(
                scan.getCheckpoints().isEmpty() ? 0 : scan.getCheckpoints().lastKey(),
                file.range() == null ? 0 : file.range().lastHeight());
        if (height + 1 != file.firstHeight()) {
            throw new FormatException("the first height is " + (height + 1) + ", unlike in the file name");
        }
    }

    public static SegmentReader open(SegmentFile file) throws IOException, DamagedSegmentException {
        ReadableFile input = ReadableFile.open(file.path());
        try {
            return new SegmentReader(file, input);
        } catch (FormatException e) {
            input.close();
            long firstIndex = file.range() == null ? 0 : file.range().firstIndex();
            throw new DamagedSegmentException(file.path(), file.firstHeight(), firstIndex, e.getMessage());
        } catch (IOException e) {
            input.close();
            throw e;
        }
    }

    /** Unlike {@link #open}, it reads only the first record. */
    public static Start readStart(SegmentFile file) throws IOException {
        SegmentStart start = SegmentStart.read(file.path());
        return new Start(
                start.origin(),
                start.snapshot() == null ? null : start.snapshot().header());
    }

    public Origin getOrigin() {
        return scan.getStart().origin();
    }

    /** Returns the unverified state before the first block, or null for genesis. */
    public @Nullable Snapshot getStart() {
        return scan.getStart().snapshot();
    }

    /** Returns the next block, or null after the last checkpoint. */
    public @Nullable StoredBlock readNext() throws IOException, DamagedSegmentException {
        try {
            return readNextInPlace();
        } finally {
            buffer = new byte[0];
        }
    }

    /** Like {@link #readNext}, but the block's entries are valid only until the next call, which reuses their memory. */
    public @Nullable StoredBlock readNextInPlace() throws IOException, DamagedSegmentException {
        if (height >= lastHeight && damage == null) {
            checkRecordOrder();
            checkUncommittedBlocks();
            return null;
        }
        SegmentScan.BlockLocation location = findNextBlock();
        if (location == null) {
            throw createException(0, damage != null ? damage : "the block is missing or does not link to its parent");
        }
        int length = location.frame().bodyLength();
        if (buffer.length < length) {
            buffer = new byte[length + length / 4];
        }
        Bytes body = input.read(location.frame().offset() + DiskRecord.FRAME_BYTES, length, buffer);
        Block block;
        try {
            block = Decoder.decode(location.frame().checkBody(body), BlockRecord::decode);
        } catch (FormatException e) {
            throw createException(BlockRecord.findFirstAlteredEntry(body).orElse(0), e.getMessage());
        }
        CertifiedHeader certified = scan.readCheckpoint(height + 1);
        if (certified != null && !certified.header().equals(block.header())) {
            throw createException(0, "the header differs from its checkpoint");
        }
        if (certified == null && height + 1 == lastHeight) {
            throw createException(0, damage != null ? damage : "the last checkpoint is missing");
        }
        StoredBlock stored = new StoredBlock(block, certified, treeSize, body);
        height++;
        treeSize = block.header().treeSize();
        hash = location.hash();
        return stored;
    }

    /** Passes on the blocks above the last checkpoint, parents first. They may lie on several forks. */
    public void readUncommittedBlocks(Consumer<Block> consumer) throws IOException {
        for (SegmentScan.BlockLocation block : scan.getBlocks()) {
            if (block.height() > height) {
                consumer.accept(scan.readBlock(block));
            }
        }
    }

    /** Returns the unverified headers of the committed blocks, or of all the other stored blocks. Reads no payload. */
    public List<SignedHeader> readSignedHeaders(boolean isCommitted) throws IOException {
        List<SignedHeader> headers = new ArrayList<>();
        for (SegmentScan.BlockLocation block : scan.getBlocks()) {
            if (block.equals(scan.findCommittedBlock(block.height())) == isCommitted) {
                headers.add(BlockRecord.readSignedHeader(input, block.frame()));
            }
        }
        return headers;
    }

    /** Passes on the records that {@link #readNext} skips: each SNAPSHOT, and each CHECKPOINT that a later one of its height repeats. */
    public void checkRedundantRecords(RecordCheck<CertifiedHeader> onCheckpoint, RecordCheck<Snapshot> onSnapshot)
            throws IOException, VerificationException {
        for (long offset = 0; offset < scan.getValidLength(); ) {
            DiskRecord.Frame frame = DiskRecord.Frame.read(input, offset);
            if (frame.type() == DiskRecord.Type.SNAPSHOT) {
                onSnapshot.verify(frame.decodeBody(input, frame.type(), Snapshot::readFrom));
            } else if (frame.type() == DiskRecord.Type.CHECKPOINT) {
                CertifiedHeader certified = frame.decodeBody(input, frame.type(), CertifiedHeader::readFrom);
                CertifiedHeader last = scan.readCheckpoint(certified.header().height());
                if (last == null || !last.header().equals(certified.header())) {
                    throw new VerificationException("two checkpoints differ at height "
                            + certified.header().height());
                }
                if (!last.encode().equals(certified.encode())) {
                    onCheckpoint.verify(certified);
                }
            }
            offset = frame.getEndOffset();
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    /** Where damage hides the path from a checkpoint, follows the links forwards in order to reach the damage. */
    private SegmentScan.@Nullable BlockLocation findNextBlock() {
        SegmentScan.BlockLocation committed = scan.findCommittedBlock(height + 1);
        return committed != null
                ? committed
                : scan.getBlocks().reversed().stream()
                        .filter(block -> block.height() == height + 1
                                && (hash == null || block.parentHash().equals(hash)))
                        .findFirst()
                        .orElse(null);
    }

    /** An index needs each committed block once, after its parent and before a checkpoint that covers it. */
    private void checkRecordOrder() throws DamagedSegmentException {
        List<Long> heights = scan.getBlocks().stream()
                .filter(block -> {
                    SegmentScan.BlockLocation committed = scan.findCommittedBlock(block.height());
                    return committed != null && committed.hash().equals(block.hash());
                })
                .map(SegmentScan.BlockLocation::height)
                .toList();
        if (!heights.equals(
                LongStream.rangeClosed(file.firstHeight(), height).boxed().toList())) {
            throw new DamagedSegmentException(
                    file.path(),
                    file.firstHeight(),
                    scan.getStart().getFrontier().size(),
                    "a committed block is repeated, precedes its parent or follows its checkpoint");
        }
    }

    private void checkUncommittedBlocks() throws IOException, DamagedSegmentException {
        for (SegmentScan.BlockLocation block : scan.getBlocks()) {
            if (!block.equals(scan.findCommittedBlock(block.height()))) {
                try {
                    block.frame().readBody(input);
                } catch (FormatException e) {
                    throw createException(0, e.getMessage() + "; that block is not committed");
                }
            }
        }
    }

    private DamagedSegmentException createException(int entryPosition, @Nullable String problem) {
        return new DamagedSegmentException(file.path(), height + 1, treeSize + entryPosition, problem);
    }
}
