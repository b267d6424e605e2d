package org.balvane.auditlog.cli.client;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotLinkException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import org.balvane.auditlog.cli.StandardOutput;
import org.jspecify.annotations.Nullable;

/** Standard output, if it is a regular file. After a rotation it continues in the new file of the same name. */
final class FeedFile {
    static final Path STANDARD_OUTPUT = Path.of("/dev/stdout");

    private static final Path DESCRIPTOR_LINK = Path.of("/proc/self/fd/1");
    /** How long a rotation may take from the rename to the creation of the new file. */
    private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** Null if the system does not show the name. That of a deleted file ends with " (deleted)", and never changes. */
    private final @Nullable Path path = readInheritedPath();

    private @Nullable FileOutputStream reopened;
    private @Nullable Object reopenedKey;
    private OutputStream output = new StandardOutput();

    FeedFile() throws IOException {}

    OutputStream getOutput() {
        return output;
    }

    long readSize() throws IOException {
        return reopened == null
                ? Files.size(STANDARD_OUTPUT)
                : reopened.getChannel().size();
    }

    /** Returns whether the file that is written has lost its name. A rotation may have compressed it before the last write. */
    boolean isRotated() throws IOException {
        return reopened == null
                ? !Objects.equals(path, readInheritedPath())
                : !Objects.equals(reopenedKey, findFileKey());
    }

    /** Opens the successor of a rotated file. It creates none, since that would lack the feed's owner and permissions. */
    synchronized void reopenFile() throws IOException {
        sync();
        long deadlineNanos = System.nanoTime() + CREATION_TIMEOUT.toNanos();
        try {
            Object key = findFileKey();
            for (; key == null && System.nanoTime() - deadlineNanos < 0; key = findFileKey()) {
                Thread.sleep(POLL_INTERVAL);
            }
            if (key == null) {
                throw new IOException("there is no new file");
            }
            FileOutputStream successor =
                    new FileOutputStream(Objects.requireNonNull(path).toFile(), true);
            if (reopened != null) {
                reopened.close();
            }
            reopened = successor;
            reopenedKey = key;
            output = successor;
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        } catch (IOException e) {
            throw new IOException(
                    "standard output " + path + " was renamed or deleted, and cannot be opened again (" + e.getMessage()
                            + "); the next export continues at the cursor",
                    e);
        }
    }

    synchronized void sync() throws IOException {
        (reopened == null ? FileDescriptor.out : reopened.getFD()).sync();
    }

    /** Returns whether the inherited file ends inside a line. An unreadable one may, unless its size is {@code completeSize}. */
    boolean endsInsideLine(long completeSize) throws IOException {
        long size = readSize();
        if (size == 0) {
            return false;
        }
        try (FileChannel channel = FileChannel.open(STANDARD_OUTPUT)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return channel.read(lastByte, size - 1) == 1 && lastByte.get(0) != '\n';
        } catch (AccessDeniedException _) {
            return size != completeSize;
        }
    }

    private @Nullable Object findFileKey() throws IOException {
        try {
            return Files.readAttributes(Objects.requireNonNull(path), BasicFileAttributes.class)
                    .fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    private static @Nullable Path readInheritedPath() throws IOException {
        try {
            return Files.readSymbolicLink(DESCRIPTOR_LINK);
        } catch (NoSuchFileException | NotLinkException _) {
            return null;
        }
    }
}
