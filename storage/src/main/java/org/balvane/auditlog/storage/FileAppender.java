package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.balvane.auditlog.format.Bytes;

/**
 * Appends to a file with direct writes. The last, partial page is padded with zeros and written again by the next
 * flush, so padding takes no space inside the file. Not thread-safe.
 */
final class FileAppender implements RecordOutput, Closeable {
    private static final byte[] PADDING = new byte[Disk.PAGE_BYTES];

    private static final int BUFFER_BYTES = 1024 * 1024;

    /** Native memory is freed only by a collection of the old generation, so buffers are reused. */
    private static final Queue<ByteBuffer> SPARE_BUFFERS = new ArrayBlockingQueue<>(4);

    private final Disk disk;
    private final FileChannel channel;
    private final ByteBuffer buffer;
    private long bufferOffset;
    private long flushedLength;
    private boolean closed;

    /** Continues {@code path} after its first {@code length} bytes. */
    FileAppender(Disk disk, Path path, long length) throws IOException {
        this.disk = disk;
        int tailLength = (int) (length % Disk.PAGE_BYTES);
        bufferOffset = length - tailLength;
        flushedLength = length;
        Bytes tail = Bytes.EMPTY;
        if (tailLength > 0) {
            try (FileChannel input = FileChannel.open(path)) {
                tail = Disk.read(input, bufferOffset, tailLength);
            }
        }
        channel = disk.openDirect(path);
        ByteBuffer spare = SPARE_BUFFERS.poll();
        buffer = (spare != null ? spare.clear() : Disk.allocateAligned(BUFFER_BYTES)).put(tail.asByteBuffer());
    }

    long getLength() {
        return bufferOffset + buffer.position();
    }

    @Override
    public void append(Bytes bytes) throws IOException {
        for (int copied = 0; copied < bytes.length(); ) {
            int count = Math.min(buffer.remaining(), bytes.length() - copied);
            buffer.put(bytes.array(), bytes.offset() + copied, count);
            copied += count;
            if (!buffer.hasRemaining()) {
                flush();
            }
        }
    }

    void sync() throws IOException {
        flush();
        disk.sync(channel);
    }

    /** Removes the padding and anything after it, and syncs. Nothing may be appended afterwards. */
    void finish() throws IOException {
        flush();
        disk.truncate(channel, getLength());
        disk.sync(channel);
    }

    private void flush() throws IOException {
        if (flushedLength == getLength()) {
            return;
        }
        int length = buffer.position();
        int paddedLength = Disk.alignToPage(length);
        buffer.put(length, PADDING, 0, paddedLength - length);
        disk.write(channel, buffer.slice(0, paddedLength), bufferOffset);
        flushedLength = getLength();
        int tailLength = length % Disk.PAGE_BYTES;
        buffer.put(0, buffer, length - tailLength, tailLength).position(tailLength);
        bufferOffset += length - tailLength;
    }

    @Override
    public void close() throws IOException {
        if (!closed) {
            closed = true;
            channel.close();
            SPARE_BUFFERS.offer(buffer);
        }
    }
}
