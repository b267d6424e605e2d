package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.balvane.auditlog.format.Bytes;

/**
 * A file whose unreadable pages read as zeros, so that checksums find a bad sector as they find any other damage. A page
 * is unreadable if it fails twice. If the file's other pages fail too, the device may be at fault and the read throws.
 */
final class ZeroFillingFile implements ReadableFile {
    private final Path path;
    private final ReadableFile input;
    private final Set<Long> unreadablePages = new HashSet<>();

    static final class UnreadableFileException extends IOException {
        private static final long serialVersionUID = 1;

        UnreadableFileException(Path path, IOException cause) {
            super("cannot read any page of " + path + ": " + cause.getMessage(), cause);
        }
    }

    /** Closing this closes {@code input}; {@code path} only names the file in messages. */
    ZeroFillingFile(Path path, ReadableFile input) {
        this.path = path;
        this.input = input;
    }

    boolean hasUnreadablePages() {
        return !unreadablePages.isEmpty();
    }

    @Override
    public long getSize() throws IOException {
        return input.getSize();
    }

    @Override
    public Bytes read(long offset, int length, byte[] target) throws IOException {
        try {
            return input.read(offset, length, target);
        } catch (IOException e) {
            for (int start = 0; start < length; ) {
                long position = offset + start;
                byte[] part = new byte[(int) Math.min(length - start, Disk.PAGE_BYTES - position % Disk.PAGE_BYTES)];
                if (unreadablePages.contains(position / Disk.PAGE_BYTES) || !tryRead(position, part)) {
                    checkDevice(e);
                    unreadablePages.add(position / Disk.PAGE_BYTES);
                    Arrays.fill(part, (byte) 0);
                }
                System.arraycopy(part, 0, target, start, part.length);
                start += part.length;
            }
            return Bytes.wrap(target, 0, length);
        }
    }

    @Override
    public void close() throws IOException {
        input.close();
    }

    private boolean tryRead(long offset, byte[] target) throws ClosedChannelException {
        try {
            input.read(offset, target.length, target);
            return true;
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException _) {
            return false;
        }
    }

    private void checkDevice(IOException cause) throws IOException {
        long size = getSize();
        for (long offset = 0; offset < size; offset += Disk.PAGE_BYTES) {
            if (size <= Disk.PAGE_BYTES
                    || (!unreadablePages.contains(offset / Disk.PAGE_BYTES) && tryRead(offset, new byte[1]))) {
                return;
            }
        }
        throw new UnreadableFileException(path, cause);
    }
}
