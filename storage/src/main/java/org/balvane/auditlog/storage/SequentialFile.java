package org.balvane.auditlog.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;

/** A stream of {@code size} bytes as a file. Each read must start where the previous one ended. */
record SequentialFile(InputStream input, long size) implements ReadableFile {
    @Override
    public long getSize() {
        return size;
    }

    @Override
    public Bytes read(long offset, int length, byte[] target) throws IOException {
        if (offset > size - length) {
            throw new FormatException("the file ends before offset " + (offset + length));
        }
        if (input.readNBytes(target, 0, length) < length) {
            throw new EOFException(
                    "the transfer ended before offset " + (offset + length) + "; expected " + size + " bytes");
        }
        return Bytes.wrap(target, 0, length);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
