package org.balvane.auditlog.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.RetainedHeaders;

/** The file of a node's {@link RetainedHeaders}: one record, replaced atomically. */
public final class RetainedHeaderFile {
    private static final String NAME = "headers";

    private RetainedHeaderFile() {}

    /** Returns no headers if the file is absent, and throws {@link FormatException} if it is damaged. */
    public static RetainedHeaders read(Path dataDirectory) throws IOException {
        return read(new Disk(), dataDirectory.resolve(NAME));
    }

    private static RetainedHeaders read(Disk disk, Path file) throws IOException {
        try (ReadableFile input = disk.openZeroFilling(file)) {
            return DiskRecord.Frame.read(input, 0)
                    .decodeBody(input, DiskRecord.Type.HEADERS, RetainedHeaders::readFrom);
        } catch (NoSuchFileException _) {
            return RetainedHeaders.EMPTY;
        } catch (FormatException e) {
            throw new FormatException(file + ": " + e.getMessage(), e);
        }
    }

    static void write(Disk disk, DataLayout layout, RetainedHeaders headers) throws IOException {
        DiskRecord record = DiskRecord.of(DiskRecord.Type.HEADERS, headers);
        Path temporary = layout.getTemporaryDirectory().resolve(NAME);
        try (FileChannel channel = disk.open(
                temporary, StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            disk.write(channel, record.encodeFrame().asByteBuffer(), 0);
            disk.write(channel, record.bodyParts().getFirst().asByteBuffer(), DiskRecord.FRAME_BYTES);
            disk.sync(channel);
        }
        disk.publish(temporary, layout.directory().resolve(NAME));
    }

    /** Like {@link #read}, but reports a damaged file and moves it aside. No vote depends on its content. */
    static RetainedHeaders recover(Disk disk, DataLayout layout, StoreListener listener) throws IOException {
        Path file = layout.directory().resolve(NAME);
        try {
            return read(disk, file);
        } catch (FormatException e) {
            listener.onDamage(String.valueOf(e.getMessage()));
            new DamagedFiles(disk, layout).moveFile(file);
            return RetainedHeaders.EMPTY;
        }
    }
}
