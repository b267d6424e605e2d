package org.balvane.auditlog.gateway.store;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.AtomicFiles;

/**
 * The number of completed syncs of a {@link Database}, kept outside its write-ahead log. RocksDB ends a replay at the first
 * unreadable record, and only this number tells an unsynced tail from damage to confirmed writes. Thread-safe.
 */
final class SyncCountFile implements AutoCloseable {
    static final String FILE_NAME = "sync-count";

    private final RandomAccessFile output;
    private long storedCount;

    /** Creates or replaces {@code file}. */
    SyncCountFile(Path file, long count) throws IOException {
        AtomicFiles.write(file, formatCount(count));
        // Unlike a FileChannel, it stays open if a writing thread is interrupted.
        output = new RandomAccessFile(file.toFile(), "rwd");
        storedCount = count;
    }

    static long readCount(Path file) throws IOException {
        try {
            return Long.parseLong(Bytes.wrap(Files.readAllBytes(file)).toUtf8().strip());
        } catch (NumberFormatException e) {
            throw new IOException(file + " is damaged; expected a decimal number", e);
        }
    }

    /** Returns once the file durably holds at least {@code count}. */
    synchronized void advanceTo(long count) throws IOException {
        if (count > storedCount) {
            output.seek(0);
            output.write(Bytes.fromUtf8(formatCount(count)).toByteArray());
            storedCount = count;
        }
    }

    @Override
    public void close() throws IOException {
        output.close();
    }

    private static String formatCount(long count) {
        return String.format(Locale.ROOT, "%019d\n", count);
    }
}
