package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a copy of records that are too large for an entry, unsealed, under their SHA-256. Thread-safe. */
public final class Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

    private final Path directory;
    private final long maxBytes;
    /** The size of the finished files, which is measured again for each record because an operator removes them. */
    private long keptBytes;
    /** The size of the temporary files. */
    private long reservedBytes;

    public Quarantine(Path directory, long maxBytes) throws IOException {
        this.directory = directory;
        AtomicFiles.createDirectories(directory);
        this.maxBytes = maxBytes;
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(directory, "*.tmp")) {
            for (Path file : leftovers) {
                Files.delete(file);
            }
        }
    }

    RecordWriter openWriter() {
        return new RecordWriter();
    }

    private synchronized void measureKeptBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            keptBytes = files.filter(file -> !file.toString().endsWith(".tmp"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        }
    }

    /** Writes one record to a temporary file. At the bound or an error it discards the file, and ignores the rest. */
    final class RecordWriter implements AutoCloseable {
        private @Nullable Path temporaryFile;
        private long length;

        private RecordWriter() {
            try {
                AtomicFiles.createDirectories(directory);
                measureKeptBytes();
                temporaryFile = Files.createTempFile(directory, "record", ".tmp");
            } catch (IOException e) {
                logError(e);
            }
        }

        void writeBytes(Bytes bytes) {
            if (temporaryFile == null || !tryReserveBytes(bytes.length())) {
                close();
                return;
            }
            try (OutputStream output = Files.newOutputStream(temporaryFile, StandardOpenOption.APPEND)) {
                output.write(bytes.array(), bytes.offset(), bytes.length());
            } catch (IOException e) {
                logError(e);
                close();
            }
        }

        boolean tryCommit(String sha256) {
            if (temporaryFile == null) {
                return false;
            }
            try (FileChannel output = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
                output.force(true);
                synchronized (Quarantine.this) {
                    Files.move(temporaryFile, directory.resolve(sha256), StandardCopyOption.ATOMIC_MOVE);
                    keptBytes += length;
                    close();
                }
                AtomicFiles.syncDirectory(directory);
                return true;
            } catch (IOException e) {
                logError(e);
                return false;
            }
        }

        @Override
        public void close() {
            if (temporaryFile == null) {
                return;
            }
            try {
                Files.deleteIfExists(temporaryFile);
            } catch (IOException e) {
                logError(e);
            }
            temporaryFile = null;
            synchronized (Quarantine.this) {
                reservedBytes -= length;
            }
        }

        private boolean tryReserveBytes(int count) {
            synchronized (Quarantine.this) {
                if (keptBytes + reservedBytes + count > maxBytes) {
                    return false;
                }
                reservedBytes += count;
                length += count;
                return true;
            }
        }

        private void logError(IOException error) {
            LOG.error("Cannot write to {}: {}", directory, error.toString());
        }
    }
}
