package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Domain;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.AtomicFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps records that are too large for an entry, unsealed, under their SHA-256. Thread-safe. */
public final class Quarantine {
    /** The entry that stands for an oversize record. It commits to the record's bytes. */
    record Notice(int version, String auditlogNotice, String location, long length, String sha256, boolean kept) {}

    private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
    private static final int BUFFER_BYTES = 64 * 1024;

    private final Path directory;
    private final long maxBytes;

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

    Path getFile(String sha256) {
        return directory.resolve(sha256);
    }

    Notice store(String location, InputStream record) throws IOException {
        long freeBytes = maxBytes - measureUsedBytes();
        DigestInputStream input = new DigestInputStream(record, Hash.createDigest());
        Path temporaryFile = Files.createTempFile(directory, "record", ".tmp");
        try (FileChannel output = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            // FileChannel.transferFrom would report an error after the first bytes as the end of the record.
            byte[] buffer = new byte[BUFFER_BYTES];
            long length = 0;
            boolean isKept = true;
            for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                length += count;
                isKept = isKept && length <= freeBytes && tryWrite(output, buffer, count);
            }
            String sha256 = Bytes.wrap(input.getMessageDigest().digest()).toHex();
            if (isKept) {
                output.force(true);
                Files.move(temporaryFile, getFile(sha256), StandardCopyOption.ATOMIC_MOVE);
                AtomicFiles.syncDirectory(directory);
            }
            return new Notice(Domain.FORMAT_VERSION, "record_too_large", location, length, sha256, isKept);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    /** Returns false if the write fails, as on a full disk: the notice can still be appended. */
    private boolean tryWrite(FileChannel output, byte[] buffer, int length) {
        try {
            Channels.newOutputStream(output).write(buffer, 0, length);
            return true;
        } catch (IOException e) {
            LOG.error("Cannot write to {}: {}", directory, e.getMessage());
            return false;
        }
    }

    private long measureUsedBytes() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
