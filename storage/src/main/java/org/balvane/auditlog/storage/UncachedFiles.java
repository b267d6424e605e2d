package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.jspecify.annotations.Nullable;

/**
 * Opens files of a data directory so that long reads use {@code O_DIRECT}. A buffered scan would allocate a page for every 4 KiB, and its
 * readahead would queue megabytes before the log's next write (journal/cost-of-coding.md). Not thread-safe: the files share one buffer.
 */
final class UncachedFiles {
    /** Shorter reads gain more from the page cache: their neighbours are often read next. */
    static final int MIN_DIRECT_BYTES = 16 * 1024;

    static final int BUFFER_BYTES = 512 * 1024;

    private @Nullable ByteBuffer buffer;

    ReadableFile open(Path path) throws IOException {
        ReadableFile cached = ReadableFile.open(path);
        return new ReadableFile() {
            @Override
            public long getSize() throws IOException {
                return cached.getSize();
            }

            @Override
            public Bytes read(long offset, int length, byte[] target) throws IOException {
                return length < MIN_DIRECT_BYTES
                        ? cached.read(offset, length, target)
                        : readDirectly(path, offset, length, target);
            }

            @Override
            public void close() throws IOException {
                cached.close();
            }
        };
    }

    private Bytes readDirectly(Path path, long offset, int length, byte[] target) throws IOException {
        if (buffer == null) {
            buffer = Disk.allocateAligned(BUFFER_BYTES);
        }
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, Disk.DIRECT)) {
            for (int copied = 0; copied < length; ) {
                int skipped = (int) ((offset + copied) % Disk.PAGE_BYTES);
                buffer.clear().limit(Math.min(BUFFER_BYTES, Disk.alignToPage(skipped + length - copied)));
                int count = Math.min(channel.read(buffer, offset + copied - skipped) - skipped, length - copied);
                if (count <= 0) {
                    throw new FormatException("the file ends before offset " + (offset + length));
                }
                buffer.get(skipped, target, copied, count);
                copied += count;
            }
        }
        return Bytes.wrap(target, 0, length);
    }
}
