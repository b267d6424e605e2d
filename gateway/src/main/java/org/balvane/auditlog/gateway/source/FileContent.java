package org.balvane.auditlog.gateway.source;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Optional;
import org.balvane.auditlog.client.input.InputRecord;
import org.balvane.auditlog.client.input.RecordFormat;
import org.balvane.auditlog.client.input.RecordReader;
import org.balvane.auditlog.client.input.UnsplittableInputs;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.Encoder;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.gateway.GatewaySettings.LogFormat;
import org.jspecify.annotations.Nullable;

/** The bytes of one open log file. They stay readable after the file is renamed or deleted. */
final class FileContent implements AutoCloseable {
    static final int SAMPLE_LENGTH = 4096;

    private static final int ENCODING_SAMPLE_LENGTH = 16 * 1024;
    private static final int COMPARED_BLOCK_LENGTH = 256 * 1024;
    /** UTF-32 text starts with at most three zero bytes. */
    private static final Bytes ZERO_CODE_UNIT = Bytes.wrap(new byte[4]);

    private final FileChannel channel;
    private final FileListing.Identity identity;
    private final LogFormat format;

    /** Throws {@link NoSuchFileException} if the listed path names another file by now. */
    FileContent(FileListing listing, LogFormat format) throws IOException {
        this.identity = listing.identity();
        this.format = format;
        channel = FileChannel.open(listing.path());
        try {
            if (!FileListing.Identity.read(listing.path()).equals(identity)) {
                throw new NoSuchFileException(listing.path().toString());
            }
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    FileListing.Identity getIdentity() {
        return identity;
    }

    /** Returns the file's current path, or null if it is deleted. */
    @Nullable
    Path findCurrentPath() throws IOException {
        try {
            Path target = Files.readSymbolicLink(findDescriptor());
            return target.isAbsolute() && FileListing.Identity.read(target).equals(identity) ? target : null;
        } catch (FileSystemException _) {
            // The file is deleted or in an inaccessible directory.
            return null;
        }
    }

    /** Returns the link to this file in {@code /proc/self/fd}. It has the last name and the attributes of a deleted file too. */
    Path findDescriptor() throws IOException {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                try {
                    if (FileListing.Identity.read(descriptor).equals(identity)) {
                        return descriptor;
                    }
                } catch (FileSystemException _) {
                    // Another thread has closed the descriptor.
                }
            }
        }
        throw new FileSystemException("/proc/self/fd", null, "no readable descriptor of inode " + identity.inode());
    }

    /** Returns whether this file and {@code other} have the same first {@code length} bytes. */
    boolean hasSamePrefix(FileContent other, long length) throws IOException {
        for (long start = 0; start < length; start += COMPARED_BLOCK_LENGTH) {
            long end = Math.min(length, start + COMPARED_BLOCK_LENGTH);
            if (!readRange(start, end).equals(other.readRange(start, end))) {
                return false;
            }
        }
        return true;
    }

    long readSize() throws IOException {
        return channel.size();
    }

    /** Throws if the file is compressed, UTF-16 or UTF-32. The zero bytes of a hole are no sign of an encoding. */
    void requireSplittable() throws IOException {
        Bytes sample = readRange(0, ENCODING_SAMPLE_LENGTH);
        int length = sample.startsWith(ZERO_CODE_UNIT) ? 0 : TornRecords.findHole(sample);
        Optional<String> problem = UnsplittableInputs.findProblem(sample.slice(0, length));
        if (problem.isPresent()) {
            throw new IOException(problem.get() + ", or exclude it from files.pattern");
        }
    }

    /** Returns the bytes from {@code start} up to {@code end}, or up to the end of a shorter file. */
    InputStream openRange(long start, long end) {
        return new BlockStream() {
            private long position = start;

            @Override
            public int read(byte[] array, int offset, int length) throws IOException {
                if (position >= end) {
                    return -1;
                }
                int count =
                        channel.read(ByteBuffer.wrap(array, offset, (int) Math.min(length, end - position)), position);
                position += Math.max(count, 0);
                return count;
            }
        };
    }

    Bytes readRange(long start, long end) throws IOException {
        return Bytes.wrap(openRange(start, end).readAllBytes());
    }

    InputStream openRecord(InputRecord record) {
        return new BoundedStream(openRange(record.offset(), Long.MAX_VALUE), record.length());
    }

    /** Returns a reader for which a torn CSV record and all lines of its successor are one record. */
    RecordReader openRecords(long offset, long line, long end) {
        return new RecordReader(
                        openRange(offset, end),
                        format == LogFormat.CSVLOG ? RecordFormat.CSV : RecordFormat.LINES,
                        offset,
                        line)
                .setStartFinder(TornRecords::findLastCsvStart);
    }

    /** Hashes the first bytes of the file, those before {@code offset} and those before {@code size}. */
    Hash computeSampleHash(long offset, long size) throws IOException {
        Encoder samples = new Encoder(4 * SAMPLE_LENGTH);
        for (long end : new long[] {Math.min(size, SAMPLE_LENGTH), offset, size}) {
            samples.write(readRange(Math.max(0, end - SAMPLE_LENGTH), end));
        }
        return Hash.compute(samples.toBytes());
    }

    /** Returns 64 bits that depend on the bytes and the offset of {@code record}. */
    long computeFingerprint(InputRecord record) throws IOException {
        Bytes data = record.data();
        if (data == null) {
            MessageDigest digest = Hash.createDigest();
            openRecord(record).transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
            data = Bytes.wrap(digest.digest());
        } else {
            data = JsonArrayLines.removeTerminator(data);
        }
        return Hash.compute(data).word0() + record.offset();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
