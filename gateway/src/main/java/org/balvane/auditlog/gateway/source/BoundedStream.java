package org.balvane.auditlog.gateway.source;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;

/** The next {@code length} bytes of a stream. It fails if they do not all arrive, and never closes that stream. */
final class BoundedStream extends BlockStream {
    private final InputStream input;
    private long remainingLength;

    BoundedStream(InputStream input, long length) {
        this.input = input;
        this.remainingLength = length;
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
        if (remainingLength == 0) {
            return -1;
        }
        int count = input.read(array, offset, (int) Math.min(length, remainingLength));
        if (count < 0) {
            throw new EOFException("the input ended " + remainingLength + " bytes before the end of the record");
        }
        remainingLength -= count;
        return count;
    }
}
