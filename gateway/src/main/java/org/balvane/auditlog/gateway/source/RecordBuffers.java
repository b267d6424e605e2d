package org.balvane.auditlog.gateway.source;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.Limits;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds oversize records in unlinked files, so that their hashes are known before any part is spooled. Thread-safe. */
final class RecordBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(RecordBuffers.class);

    private final Path directory;
    private final LongSupplier maxBytes;
    private final AtomicLong totalBytes = new AtomicLong();

    /** {@code maxBytes} bounds the sum of all open buffers. */
    RecordBuffers(Path directory, LongSupplier maxBytes) {
        this.directory = directory;
        this.maxBytes = maxBytes;
    }

    Buffer openBuffer() {
        return new Buffer();
    }

    /** Holds one record. */
    final class Buffer implements AutoCloseable {
        private @Nullable FileChannel channel;
        private long length;
        private @Nullable Hash hash;

        /** Reads as much of {@code record} as fits, and returns a stream of the whole record. */
        InputStream readRecord(InputStream record) throws IOException {
            MessageDigest digest = Hash.createDigest();
            byte[] block = record.readNBytes(Limits.MAX_ENTRY_BYTES);
            while (block.length > 0 && tryAppend(block)) {
                digest.update(block);
                block = record.readNBytes(Limits.MAX_ENTRY_BYTES);
            }
            InputStream buffered = channel == null
                    ? InputStream.nullInputStream()
                    : new BoundedStream(Channels.newInputStream(channel), length);
            if (block.length > 0) {
                return new SequenceInputStream(
                        buffered, new SequenceInputStream(new ByteArrayInputStream(block), record));
            }
            hash = Hash.fromBytes(Bytes.wrap(digest.digest()));
            return buffered;
        }

        /** Returns the hash of the record, or null if it did not fit. */
        @Nullable
        Hash findHash() {
            return hash;
        }

        @Override
        public void close() throws IOException {
            totalBytes.addAndGet(-length);
            if (channel != null) {
                channel.close();
            }
        }

        private boolean tryAppend(byte[] block) {
            if (totalBytes.addAndGet(block.length) <= maxBytes.getAsLong()) {
                try {
                    writeBlock(ByteBuffer.wrap(block));
                    length += block.length;
                    return true;
                } catch (IOException e) {
                    LOG.error("Cannot buffer an oversize record in {}: {}", directory, e.toString());
                }
            }
            totalBytes.addAndGet(-block.length);
            return false;
        }

        private void writeBlock(ByteBuffer block) throws IOException {
            if (channel == null) {
                // Linux unlinks the file when it is opened.
                channel = FileChannel.open(
                        Files.createTempFile(directory, "record", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            while (block.hasRemaining()) {
                channel.write(block, length + block.position());
            }
        }
    }
}
