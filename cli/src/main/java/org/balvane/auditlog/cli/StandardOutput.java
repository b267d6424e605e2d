package org.balvane.auditlog.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Standard output that remembers a failed write, which a {@link java.io.PrintStream} would hide. */
public final class StandardOutput extends OutputStream {
    /** Not a failure: as with other filters, a consumer such as head may stop reading. */
    public static final class BrokenPipeException extends IOException {}

    private final OutputStream output = new FileOutputStream(FileDescriptor.out);
    private volatile @Nullable IOException failure;

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] array, int offset, int length) throws IOException {
        try {
            output.write(array, offset, length);
        } catch (IOException e) {
            if ("Broken pipe".equals(e.getMessage())) {
                throw new BrokenPipeException();
            }
            IOException described = new IOException("cannot write to standard output: " + e.getMessage(), e);
            failure = described;
            throw described;
        }
    }

    @Nullable
    IOException getFailure() {
        return failure;
    }
}
