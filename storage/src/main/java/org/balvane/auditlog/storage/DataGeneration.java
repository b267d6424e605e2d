package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;

/**
 * A growing number that a node stores in the data directory that it votes from, and then in a record outside of it. A directory
 * whose number is below the record's may therefore lack votes. A directory that has not voted never raises the record, so a start
 * without the data volume does not outdate that volume by itself.
 */
final class DataGeneration {
    private static final int LENGTH = Hash.LENGTH + Long.BYTES + Integer.BYTES;

    private final Disk disk;
    private final DataLayout layout;
    private final Hash genesisHash;

    /** Null if the directory is opened without its node's settings. Nothing is then checked or written. */
    private final @Nullable Path record;

    private long generation;
    private long recordedGeneration;
    private volatile boolean isVoting;

    DataGeneration(Disk disk, DataLayout layout, Hash genesisHash, @Nullable Path record) throws IOException {
        this.disk = disk;
        this.layout = layout;
        this.genesisHash = genesisHash;
        this.record = record;
        if (record != null) {
            generation = read(layout.getGenerationFile());
            recordedGeneration = read(record);
        }
    }

    synchronized boolean isOutdated() {
        return generation < recordedGeneration;
    }

    /** Adopts the record's number. The vote file must already state durably that votes may be missing. */
    synchronized void adoptRecord() throws IOException {
        writeGeneration(recordedGeneration);
    }

    /** Outdates every other directory of this node. Must return before the first vote from this one. */
    void startVoting() throws IOException {
        if (!isVoting) {
            advance();
            isVoting = true;
        }
    }

    /** Outdates every snapshot of this directory, if the node votes from it. */
    void renew() throws IOException {
        if (isVoting) {
            advance();
        }
    }

    /** The clock orders two directories also if a crash or a restore has left the record behind. */
    private synchronized void advance() throws IOException {
        if (record != null) {
            writeGeneration(Math.max(Math.max(generation, recordedGeneration) + 1, System.currentTimeMillis()));
            AtomicFiles.createSharedDirectories(Disk.getParent(record));
            write(record.resolveSibling(record.getFileName() + ".tmp"), record, generation);
            if (recordedGeneration == 0) {
                disk.syncDirectory(Disk.getParent(Disk.getParent(record)));
            }
            recordedGeneration = generation;
        }
    }

    private void writeGeneration(long value) throws IOException {
        Path file = layout.getGenerationFile();
        write(layout.getTemporaryDirectory().resolve(file.getFileName()), file, value);
        generation = value;
    }

    private void write(Path temporary, Path file, long value) throws IOException {
        disk.delete(temporary);
        try (FileChannel channel = disk.open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            disk.write(channel, encode(value).asByteBuffer(), 0);
            AtomicFiles.copyOwner(Disk.getParent(file), temporary);
            disk.sync(channel);
        }
        disk.publish(temporary, file);
    }

    /** Returns 0 for a file that is missing, damaged or of another cluster. */
    private long read(Path file) throws IOException {
        try (ReadableFile input = disk.openZeroFilling(file)) {
            if (input.getSize() != LENGTH) {
                return 0;
            }
            Bytes content = input.read(0, LENGTH);
            long value = content.asByteBuffer().slice().getLong(Hash.LENGTH);
            return content.equals(encode(value)) ? value : 0;
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    private Bytes encode(long value) {
        Bytes fields = new Encoder().write(genesisHash).writeI64(value).toBytes();
        return Bytes.wrap(ByteBuffer.allocate(LENGTH)
                .put(fields.asByteBuffer())
                .putInt(DiskRecord.computeChecksum(List.of(fields)))
                .array());
    }
}
