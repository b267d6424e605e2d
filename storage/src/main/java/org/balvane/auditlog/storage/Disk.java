package org.balvane.auditlog.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.json.AtomicFiles;

/** Every operation that modifies a data directory, and the reads that judge damage. Tests override these to fail or tear them. */
public class Disk {
    /** The alignment of the buffer, offset and length of a direct write. */
    static final int PAGE_BYTES = 4096;

    static final OpenOption DIRECT = loadDirectOption();

    /** The JDK exports this option, but naming its class draws a compiler warning that cannot be suppressed. */
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no O_DIRECT option", e);
        }
    }

    static int alignToPage(int length) {
        return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES;
    }

    static ByteBuffer allocateAligned(int capacity) {
        return ByteBuffer.allocateDirect(capacity + PAGE_BYTES)
                .alignedSlice(PAGE_BYTES)
                .slice(0, capacity);
    }

    /** Reads exactly {@code length} bytes; throws {@link FormatException} if the file ends before them. */
    static Bytes read(FileChannel channel, long offset, int length) throws IOException {
        return read(channel, offset, length, new byte[length]);
    }

    /** Reads into the start of {@code target}. */
    static Bytes read(FileChannel channel, long offset, int length, byte[] target) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(target);
        while (buffer.position() < length) {
            // The JDK keeps a native buffer per thread that is as large as that thread's largest read.
            buffer.limit(Math.min(length, buffer.position() + 128 * 1024));
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new FormatException("the file ends before offset " + (offset + length));
            }
        }
        return Bytes.wrap(target, 0, length);
    }

    /**
     * Returns whether a failed read of a local file says nothing about the file: it was interrupted, or the file exists and did not open, as
     * without a free descriptor or a permission. A wrong checksum, an absent file and an error of the device are damage.
     */
    public static boolean isOutage(Throwable failure) {
        return switch (failure) {
            case NoSuchFileException _, FormatException _ -> false;
            case FileSystemException e -> !"Input/output error".equals(e.getReason());
            case ClosedChannelException _, InterruptedIOException _ -> true;
            default -> failure.getCause() != null && isOutage(failure.getCause());
        };
    }

    /** Lists {@code directory} in name order; a missing directory is empty. */
    static List<Path> list(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        } catch (NoSuchFileException e) {
            return List.of();
        }
    }

    public FileChannel open(Path path, OpenOption... options) throws IOException {
        return FileChannel.open(path, options);
    }

    /** Opens or creates a file whose writes bypass the page cache; see journal/disk-writes.md. */
    FileChannel openDirect(Path path) throws IOException {
        return open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, DIRECT);
    }

    public void write(FileChannel channel, ByteBuffer buffer, long offset) throws IOException {
        for (long position = offset; buffer.hasRemaining(); ) {
            position += channel.write(buffer, position);
        }
    }

    public void sync(FileChannel channel) throws IOException {
        channel.force(false);
    }

    public void truncate(FileChannel channel, long length) throws IOException {
        channel.truncate(length);
    }

    public void syncDirectory(Path directory) throws IOException {
        AtomicFiles.syncDirectory(directory);
    }

    void rename(Path source, Path target) throws IOException {
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    }

    void link(Path existing, Path link) throws IOException {
        Files.createLink(link, existing);
    }

    ReadableFile openReadable(Path path) throws IOException {
        return ReadableFile.open(path);
    }

    final ZeroFillingFile openZeroFilling(Path path) throws IOException {
        return new ZeroFillingFile(path, openReadable(path));
    }

    /** Unlike {@link Files#exists}, throws if the answer is unknown. */
    public static boolean exists(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Creates {@code directory}, and returns an unused path in it: the name of {@code file}, numbered if it is taken. */
    final Path prepareUnusedPath(Path directory, Path file) throws IOException {
        createDirectories(directory);
        Path path = directory.resolve(file.getFileName());
        for (int number = 1; exists(path); number++) {
            path = directory.resolve(file.getFileName() + "." + number);
        }
        return path;
    }

    /** Durably gives {@code file} a second name, in {@code directory}. */
    final void linkInto(Path directory, Path file) throws IOException {
        link(file, prepareUnusedPath(directory, file));
        syncDirectory(directory);
    }

    public void delete(Path path) throws IOException {
        Files.deleteIfExists(path);
    }

    /** Creates {@code directory} and its parents durably. */
    public final void createDirectories(Path directory) throws IOException {
        Path parent = getParent(directory);
        if (!Files.isDirectory(parent)) {
            createDirectories(parent);
        }
        Files.createDirectories(directory);
        syncDirectory(parent);
    }

    /** Renames a synced file durably. */
    public final void publish(Path source, Path target) throws IOException {
        rename(source, target);
        syncDirectory(getParent(target));
    }

    /** Creates or replaces {@code target} atomically and durably, through the new file {@code temporary}. */
    final void copy(Path source, Path temporary, Path target) throws IOException {
        try (FileChannel channel = open(temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            Files.copy(source, Channels.newOutputStream(channel));
            sync(channel);
        }
        publish(temporary, target);
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
