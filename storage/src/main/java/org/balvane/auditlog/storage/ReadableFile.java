package org.balvane.auditlog.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** A local or remote file that is read at offsets. */
public interface ReadableFile extends Closeable {
    static ReadableFile open(Path path) throws IOException {
        return wrap(FileChannel.open(path));
    }

    /** Closing the result closes {@code channel}. */
    static ReadableFile wrap(FileChannel channel) {
        return new ReadableFile() {
            @Override
            public long getSize() throws IOException {
                return channel.size();
            }

            @Override
            public Bytes read(long offset, int length, byte[] target) throws IOException {
                return Disk.read(channel, offset, length, target);
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    long getSize() throws IOException;

    /** Reads into the start of {@code target}; throws {@link FormatException} if the file ends before {@code length} bytes. */
    Bytes read(long offset, int length, byte[] target) throws IOException;

    default Bytes read(long offset, int length) throws IOException {
        return read(offset, length, new byte[length]);
    }
}
