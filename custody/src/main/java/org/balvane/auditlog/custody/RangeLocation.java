package org.balvane.auditlog.custody;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.storage.PageCache;
import org.balvane.auditlog.storage.ReadableFile;
import org.jspecify.annotations.Nullable;

/** Where the bytes of a {@link RangeFile} are. Each call opens the file anew, and throws {@link NoSuchFileException} if it is absent. */
interface RangeLocation {
    static RangeLocation of(CodedLayout layout, @Nullable FragmentStore store, long number) {
        Local local = new Local(layout.getRangeFile(number));
        return store == null ? local : new Movable(local, store.locateFile(number));
    }

    long readSize() throws IOException;

    /** Throws {@link FormatException} if the file ends before {@code length} bytes. */
    Bytes read(long offset, int length) throws IOException;

    /** Makes the next read come from the device. */
    void dropCachedContent() throws IOException;

    record Local(Path path) implements RangeLocation {
        @Override
        public long readSize() throws IOException {
            return Files.size(path);
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            try (ReadableFile input = ReadableFile.open(path)) {
                return input.read(offset, length);
            }
        }

        @Override
        public void dropCachedContent() {
            PageCache.dropPages(path);
        }

        @Override
        public String toString() {
            return path.toString();
        }
    }

    /** A file that may move from {@code local} to {@code stored} at any time. While both exist, the local one is newer. */
    record Movable(Local local, RangeLocation stored) implements RangeLocation {
        @Override
        public long readSize() throws IOException {
            try {
                return local.readSize();
            } catch (NoSuchFileException _) {
                return stored.readSize();
            }
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            try {
                return local.read(offset, length);
            } catch (NoSuchFileException _) {
                return stored.read(offset, length);
            }
        }

        @Override
        public void dropCachedContent() throws IOException {
            (Files.exists(local.path()) ? local : stored).dropCachedContent();
        }

        @Override
        public String toString() {
            return (Files.exists(local.path()) ? local : stored).toString();
        }
    }
}
