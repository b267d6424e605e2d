package org.balvane.auditlog.cli.append;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.AtomicFiles;

/**
 * The digests of the records that an {@code append} may have submitted, in input order. Such a record can be saved
 * without a receipt, so the receipts alone cannot show that a later run has the same input.
 */
final class InputJournal implements Closeable {
    /** No record has this digest. A power loss can leave it after the last synced one. */
    private static final long NO_DIGEST = 0;

    /** The file starts with the digest of the stored key, which changes with the tag secret. */
    private static final int HEADER_DIGEST_COUNT = 1;

    private static final int READ_BUFFER_BYTES = 64 * 1024;

    private final FileChannel channel;
    private final ByteBuffer readBuffer = ByteBuffer.allocate(READ_BUFFER_BYTES).limit(0);
    private long readBufferOffset;
    private long recordCount;

    private InputJournal(FileChannel channel) throws IOException {
        this.channel = channel;
        recordCount = channel.size() / Long.BYTES - HEADER_DIGEST_COUNT;
        while (recordCount > 0 && readDigest(recordCount - 1) == NO_DIGEST) {
            recordCount--;
        }
    }

    static InputJournal open(Path file) throws IOException {
        return new InputJournal(FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE));
    }

    /** Replaces {@code file} with an empty journal. It is private, because a digest confirms a guess of its record. */
    static InputJournal create(Path file, Path template, Bytes storedKey) throws IOException {
        AtomicFiles.writePrivate(file, "", template);
        InputJournal journal = open(file);
        journal.appendDigests(new long[] {computeDigest(storedKey, Bytes.EMPTY)});
        return journal;
    }

    boolean hasStoredKey(Bytes storedKey) throws IOException {
        return readDigest(-HEADER_DIGEST_COUNT) == computeDigest(storedKey, Bytes.EMPTY);
    }

    static long computeDigest(Bytes key, Bytes data) {
        return Hash.compute(new Encoder().write(key).write(Hash.compute(data)).toBytes())
                        .word0()
                | 1;
    }

    long getRecordCount() {
        return recordCount;
    }

    /** {@code ordinal} is less than {@link #getRecordCount}. */
    long readDigest(long ordinal) throws IOException {
        long offset = getOffset(ordinal);
        if (offset < readBufferOffset || offset + Long.BYTES > readBufferOffset + readBuffer.limit()) {
            readBufferOffset = offset - offset % READ_BUFFER_BYTES;
            readBuffer.clear();
            while (channel.read(readBuffer, readBufferOffset + readBuffer.position()) > 0) {}
            readBuffer.flip();
        }
        return readBuffer.getLong((int) (offset - readBufferOffset));
    }

    /** Appends and syncs {@code digests}. */
    void appendDigests(long[] digests) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(digests.length * Long.BYTES);
        buffer.asLongBuffer().put(digests);
        while (buffer.hasRemaining()) {
            channel.write(buffer, getOffset(recordCount) + buffer.position());
        }
        channel.force(false);
        recordCount += digests.length;
        readBuffer.limit(0);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static long getOffset(long ordinal) {
        return (HEADER_DIGEST_COUNT + ordinal) * Long.BYTES;
    }
}
