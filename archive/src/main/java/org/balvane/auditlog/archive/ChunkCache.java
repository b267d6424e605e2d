package org.balvane.auditlog.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.storage.Archive;
import org.balvane.auditlog.storage.LruCache;
import org.balvane.auditlog.storage.ReadableFile;

/** Serves the short reads of remote files from cached chunks, so that adjacent reads cost one request. Thread-safe. */
final class ChunkCache {
    private static final int CHUNK_BYTES = 64 * 1024;
    private static final int CACHED_CHUNK_COUNT = 512;

    private final LruCache<ChunkId, Bytes> chunks = new LruCache<>(CACHED_CHUNK_COUNT);

    /** One request for bytes that lie inside a file. */
    public interface RangeSource {
        Bytes fetchRange(long offset, int length) throws IOException;
    }

    private record ChunkId(Archive.StoredFile file, long offset) {}

    public ReadableFile openFile(Archive.StoredFile file, RangeSource source) {
        return new ReadableFile() {
            @Override
            public long getSize() {
                return file.size();
            }

            @Override
            public Bytes read(long offset, int length, byte[] target) throws IOException {
                if (offset < 0 || offset > file.size() - length) {
                    throw new FormatException("the file ends before offset " + (offset + length));
                }
                ByteBuffer output = ByteBuffer.wrap(target, 0, length);
                if (length > CHUNK_BYTES) {
                    output.put(fetchExactly(offset, length).asByteBuffer());
                }
                while (output.hasRemaining()) {
                    int skippedLength = (int) ((offset + output.position()) % CHUNK_BYTES);
                    long start = offset + output.position() - skippedLength;
                    Bytes chunk = chunks.get(
                            new ChunkId(file, start),
                            () -> fetchExactly(start, (int) Math.min(CHUNK_BYTES, file.size() - start)));
                    output.put(chunk.slice(skippedLength, Math.min(output.remaining(), chunk.length() - skippedLength))
                            .asByteBuffer());
                }
                return Bytes.wrap(target, 0, length);
            }

            @Override
            public void close() {}

            private Bytes fetchExactly(long offset, int length) throws IOException {
                Bytes bytes = source.fetchRange(offset, length);
                if (bytes.length() != length) {
                    throw new IOException(
                            "the store sent " + bytes.length() + " bytes of " + file.key() + "; expected " + length);
                }
                return bytes;
            }
        };
    }
}
