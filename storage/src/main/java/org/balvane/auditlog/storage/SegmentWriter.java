package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Block;
import org.balvane.auditlog.format.BlockHeader;
import org.balvane.auditlog.format.CertifiedHeader;
import org.balvane.auditlog.format.Handover;
import org.balvane.auditlog.format.Origin;
import org.balvane.auditlog.format.Snapshot;
import org.jspecify.annotations.Nullable;

/** Writes one sealed segment below a directory with the layout of an archive. It verifies nothing. Not thread-safe. */
public final class SegmentWriter implements Closeable {
    private final Path root;
    private final Path temporary;
    private final SegmentStart start;
    private final FileChannel channel;
    private final RecordOutput output;

    private @Nullable BlockHeader certified;
    private long certifiedLength;

    /** @param snapshot the state before the first block, or null for genesis */
    public SegmentWriter(Path root, Origin origin, @Nullable Snapshot snapshot) throws IOException {
        this.root = root;
        start = new SegmentStart(origin, snapshot);
        temporary = Files.createTempFile(root, "segment", ".tmp");
        channel = FileChannel.open(temporary, StandardOpenOption.WRITE);
        OutputStream stream = Channels.newOutputStream(channel);
        output = bytes -> stream.write(bytes.array(), bytes.offset(), bytes.length());
        output.append(start.toRecord());
    }

    public void appendBlock(Block block) throws IOException {
        output.append(BlockRecord.encode(block));
    }

    /** Appends the checkpoint of the last block. Returns whether a node would seal its segment here. */
    public boolean appendCheckpoint(CertifiedHeader checkpoint) throws IOException {
        output.append(DiskRecord.of(DiskRecord.Type.CHECKPOINT, checkpoint));
        certified = checkpoint.header();
        certifiedLength = channel.position();
        return certified.handover() == Handover.CONFIGURATION
                || certifiedLength >= LogStore.DEFAULT_SEGMENT_BYTES
                || certified.treeSize() - start.getFrontier().size() >= LogStore.MAX_SEGMENT_ENTRY_COUNT
                || certified.height() - start.getHeight() >= LogStore.MAX_SEGMENT_BLOCK_COUNT;
    }

    /** Ends the segment at its last checkpoint, and gives it its name. Without a checkpoint, nothing remains. */
    @Override
    public void close() throws IOException {
        try (channel) {
            if (certified != null) {
                channel.truncate(certifiedLength).force(false);
                Path target = root.resolve(Archive.getKey(
                        start.origin().shard(),
                        new SegmentRange(
                                start.getHeight() + 1,
                                certified.height(),
                                start.getFrontier().size(),
                                certified.treeSize())));
                certified = null;
                Files.createDirectories(Disk.getParent(target));
                Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
            }
        } finally {
            Files.deleteIfExists(temporary);
        }
    }
}
